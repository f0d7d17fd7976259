name: sites-fixed
catches: The provider of sites-full on machines of their own, whose addresses cannot move, loses the store leader's site. Each phone on TLS has a second flow to the other site.

size: separate_machines
cores: 250
wall_limit_s: 450
seed: 1
warmup_s: 120
run_s: 60
settle_s: 40

servers: 36
server_skew: {top_share: 0.03, zipf: 0.1}
store_members: 5
store_placement: separate
addresses: fixed
network: {sites: 2, racks: 3, cluster_rtt_ms: 70, tiebreaker_rtt_ms: 50, cluster_loss: 0.001, cluster_jitter_ms: 0, endpoint_rtt_ms: [10, 100], endpoint_loss: 0.001, address_move_ms: 0}

tenants: 1600
tenant_skew: {top_share: 0.03, zipf: 0.75}
tenant_call_skew: {top_share: 0.05, zipf: 0.9}
numbers: 80000
number_skew: {top_share: 0.05, zipf: 0.9}

phones: 250000
register_interval_s: {nat_udp: 60, other: 600}
nat_share: 0
nat_timeout_s: 90
keepalive_s: 30
transports: {udp: 0.4, tcp: 0, tls: 0.6}
second_flow_share: 1
srtp_share: 0.5

trunks: 40
trunk_skew: {top_share: 0.25, zipf: 1.0}
single_registration_trunks: 34
trunk_register_interval_s: 60
trunk_second_register: replace
trunk_reinvites_per_s: 1000

concurrent_calls: 30000
answer_ratio: 0.67
ring_s: [2, 15]
call_length: {distribution: lognormal, median_s: 110, sigma: 1.1, max_s: 7200}
patience_s: [6, 15]
call_mix: {inbound: 0.3, outbound: 0.33, internal: 0.27, ring_group: 0.07, forwarded: 0.03}
actions_per_call_minute: {hold: 0.2, blind_transfer: 0.03, attended_transfer: 0.02, dtmf: 0.3, refresh: 0.1}
quirks: {strict_source: 0.5, follows_any_source: 0.15, slow_reinvite: 0.03, silence_suppression: 0.1, late_offer: 0.05, near_wrap: 0.05, obeys_stale_cseq: 0.25,
  ignores_options: 0.1, rtcp: 0.3, session_timer: 0.1, reliable_provisional: 0.1, challenges: 0.2, slow_reconnect: 0.8}

faults:
  - {id: site, at_s: 30, kind: machine_loss, target: store_leader_site, expect: survive}

pass:
  min_calls_hit: 700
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
  silence_p99_ms: 400
  silence_worst_ms: 400
  bystander_gap_ms: 100
  setup_p50_ms: 200
  refused_share: 0.001
  record_error_ms: 1000
