name: small-rooms
catches: The server that mixes the largest room is lost, the next one freezes and a third is drained, while parties mute themselves and supervisors whisper.

size: small
cores: 3
wall_limit_s: 100
seed: 1
warmup_s: 10
run_s: 50
settle_s: 8

servers: 5
server_skew: {top_share: 0.25, zipf: 0.1}
store_members: 5
store_placement: shared
addresses: floating
network: {sites: 1, cluster_rtt_ms: 0, endpoint_rtt_ms: [10, 60], endpoint_loss: 0.0, address_move_ms: 0}

tenants: 6
tenant_skew: {top_share: 0.3, zipf: 1.0}
tenant_call_skew: {top_share: 0.3, zipf: 1.0}
numbers: 100
number_skew: {top_share: 0.05, zipf: 0.9}

phones: 600
register_interval_s: {nat_udp: 60, other: 600}
nat_share: 0.9
nat_timeout_s: 90
keepalive_s: 30
transports: {udp: 0.7, tcp: 0.1, tls: 0.2}
second_flow_share: 0
srtp_share: 0.2

trunks: 3
trunk_skew: {top_share: 0.5, zipf: 1.0}
single_registration_trunks: 2
trunk_register_interval_s: 60
trunk_second_register: replace
trunk_reinvites_per_s: 1000

concurrent_calls: 80
answer_ratio: 0.67
ring_s: [1, 3]
call_length: {distribution: lognormal, median_s: 40, sigma: 1.1, max_s: 7200}
patience_s: [6, 15]
call_mix: {inbound: 0.3, outbound: 0.1, internal: 0.1, conference: 0.5}
actions_per_call_minute: {refresh: 0.1, listen: 4}
quirks: {strict_source: 0.5, follows_any_source: 0.15, slow_reinvite: 0.03, silence_suppression: 0.1, late_offer: 0.05, near_wrap: 0.05, obeys_stale_cseq: 0.25, outbound_proxy_only: 0.3}

faults:
  - {id: f1, at_s: 15, kind: machine_loss, target: largest_room_holder, expect: survive}
  - {id: f2, at_s: 27, kind: pause, target: largest_room_holder, for_s: 2, expect: survive}
  - {id: f3, at_s: 39, kind: drain, target: largest_room_holder, for_s: 8, expect: drain}

pass:
  min_calls_hit: 10
  silence_ms_max: 1000
  drain_gap_ms_under: 200
  lost_saved_calls: 0
  double_owners: 0
  stale_actions_accepted: 0
  actions_after_lease: 0
  dialog_errors: 0
  stuck_calls: 0
  unreachable_registrations: 0
  double_registrations: 0
  bystander_reregisters: 0
  missing_records: 0
  duplicate_records: 0
  wrong_refusals: 0
  lost_ringing_calls: 0
  overheard_audio: 0

goal:
  silence_p99_ms: 230
  silence_worst_ms: 250
  bystander_gap_ms: 60
  setup_p99_ms: 250
  refused_share: 0.001
  record_error_ms: 1000
