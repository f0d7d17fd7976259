name: crowded-machine
catches: 48 servers and 150,000 phones crowd one machine. Calls may be slow or refused, but no healthy server is fenced and no saved call is lost.

size: one_machine
cores: 32
wall_limit_s: 300
seed: 1
warmup_s: 90
run_s: 45
settle_s: 30

servers: 48
server_skew: {top_share: 0.025, zipf: 0.02}
store_members: 5
store_placement: separate
addresses: floating
network: {sites: 1, cluster_rtt_ms: 0, endpoint_rtt_ms: [10, 60], endpoint_loss: 0.0, address_move_ms: 0}

tenants: 5000
tenant_skew: {top_share: 0.01, zipf: 0.7}
tenant_call_skew: {top_share: 0.01, zipf: 0.7}
numbers: 50000
number_skew: {top_share: 0.002, zipf: 0.6}

phones: 150000
register_interval_s: {nat_udp: 60, other: 600}
nat_share: 0
nat_timeout_s: 90
keepalive_s: 30
transports: {udp: 1, tcp: 0, tls: 0}
second_flow_share: 0
srtp_share: 0

trunks: 200
trunk_skew: {top_share: 0.01, zipf: 0.3}
single_registration_trunks: 170
trunk_register_interval_s: 60
trunk_second_register: replace
trunk_reinvites_per_s: 1000

concurrent_calls: 16000
audio_sample: 0.02
answer_ratio: 0.67
ring_s: [2, 15]
call_length: {distribution: lognormal, median_s: 110, sigma: 1.1, max_s: 7200}
patience_s: [6, 15]
call_mix: {inbound: 0.35, outbound: 0.35, internal: 0.3}
actions_per_call_minute: {refresh: 0.1}
quirks: {strict_source: 0.5, follows_any_source: 0.15, silence_suppression: 0.1, late_offer: 0.05, near_wrap: 0.05, obeys_stale_cseq: 0.25,
  ignores_options: 0.1, rtcp: 0.3, session_timer: 0.1, reliable_provisional: 0.1, nat_rebinds: 0.02, challenges: 0.2}

faults:
  - {id: f1, at_s: 15, kind: machine_loss, target: busiest_server, expect: survive}

pass:
  min_calls_hit: 100
  silence_ms_max: 5000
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

goal:
  silence_p99_ms: 230
  silence_worst_ms: 250
  bystander_gap_ms: 60
  setup_p99_ms: 250
  refused_share: 0.001
  record_error_ms: 1000
