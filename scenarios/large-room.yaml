name: large-room
catches: Nearly 200 callers in two sites share one room. Its server is drained, and then a whole site is lost.

size: one_machine
cores: 8
wall_limit_s: 130
seed: 1
warmup_s: 20
run_s: 50
settle_s: 20

servers: 4
server_skew: {top_share: 0.3, zipf: 0.1}
store_members: 5
store_placement: separate
addresses: floating
network: {sites: 2, cluster_rtt_ms: 70, tiebreaker_rtt_ms: 50, endpoint_rtt_ms: [10, 60], endpoint_loss: 0.0, address_move_ms: 0}

tenants: 6
tenant_skew: {top_share: 0.3, zipf: 1.0}
tenant_call_skew: {top_share: 0.8, zipf: 1.0}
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

trunks: 8
trunk_skew: {top_share: 0.25, zipf: 1.0}
single_registration_trunks: 2
trunk_register_interval_s: 60
trunk_second_register: replace
trunk_reinvites_per_s: 1000

concurrent_calls: 300
answer_ratio: 0.67
ring_s: [1, 3]
call_length: {distribution: lognormal, median_s: 110, sigma: 1.1, max_s: 7200}
patience_s: [6, 15]
call_mix: {inbound: 0.1, outbound: 0.05, internal: 0.05, conference: 0.8}
actions_per_call_minute: {refresh: 0.1, listen: 4}
quirks: {strict_source: 0.5, follows_any_source: 0.15, slow_reinvite: 0.03, silence_suppression: 0.1, late_offer: 0.05, near_wrap: 0.05, obeys_stale_cseq: 0.25, outbound_proxy_only: 0.3}

faults:
  - {id: drain, at_s: 10, kind: drain, target: largest_room_holder, for_s: 8, expect: drain}
  - {id: site, at_s: 35, kind: machine_loss, target: busiest_site, expect: survive}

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
  setup_p99_ms: 1000
  refused_share: 0.001
  record_error_ms: 1000
