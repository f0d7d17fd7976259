name: small-recordings
catches: Servers are frozen, drained and lost with their disks while calls are recorded, paused, held and transferred.

size: small
cores: 2
wall_limit_s: 80
seed: 1
warmup_s: 10
run_s: 30
settle_s: 8

servers: 3
server_skew: {top_share: 0.45, zipf: 0.1}
store_members: 3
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
transports: {udp: 1, tcp: 0, tls: 0}
second_flow_share: 0
srtp_share: 0
recorded_share: 0.8

trunks: 3
trunk_skew: {top_share: 0.5, zipf: 1.0}
single_registration_trunks: 2
trunk_register_interval_s: 60
trunk_second_register: replace
trunk_reinvites_per_s: 1000

concurrent_calls: 80
answer_ratio: 0.67
ring_s: [1, 3]
call_length: {distribution: lognormal, median_s: 20, sigma: 1.1, max_s: 7200}
patience_s: [6, 15]
call_mix: {inbound: 0.5, outbound: 0.3, internal: 0.2}
actions_per_call_minute: {hold: 0.5, blind_transfer: 0.3, attended_transfer: 0.3, dtmf: 1, pause_recording: 3}
quirks: {strict_source: 0.5, follows_any_source: 0.15, slow_reinvite: 0.03, silence_suppression: 0.1, late_offer: 0.05, near_wrap: 0.05, obeys_stale_cseq: 0.25, outbound_proxy_only: 0.3}

faults:
  - {id: f1, at_s: 3, kind: pause, for_s: 2, target: busiest_server, expect: survive}
  - {id: f2, at_s: 11, kind: drain, for_s: 3, target: busiest_server, expect: drain}
  - {id: r2, at_s: 14.5, kind: restart, target: "same_as:f2", expect: drain}
  - {id: f3, at_s: 24, kind: machine_loss, target: busiest_server, expect: survive}

pass:
  min_calls_hit: 15
  silence_ms_max: 1000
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
  recording_gap_ms: 1000

goal:
  silence_p99_ms: 230
  silence_worst_ms: 250
  bystander_gap_ms: 60
  setup_p99_ms: 250
  refused_share: 0.001
  record_error_ms: 1000
