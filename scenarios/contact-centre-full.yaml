name: contact-centre-full
catches: One tenant has 3,000 agents in 200 uneven queues, with over 2,500 callers waiting in one, when the server with most of those is lost.

size: one_machine
cores: 11
wall_limit_s: 240
seed: 1
warmup_s: 60
run_s: 80
settle_s: 40

servers: 4
server_skew: {top_share: 0.25, zipf: 0.1}
store_members: 3
store_placement: shared
addresses: floating
network: {sites: 1, cluster_rtt_ms: 0, endpoint_rtt_ms: [10, 60], endpoint_loss: 0.0, address_move_ms: 0}

tenants: 1
tenant_skew: {top_share: 0.3, zipf: 1.0}
tenant_call_skew: {top_share: 0.3, zipf: 1.0}
numbers: 100
number_skew: {top_share: 0.05, zipf: 0.9}

phones: 600
register_interval_s: {nat_udp: 60, other: 600}
nat_share: 0.9
nat_timeout_s: 90
keepalive_s: 30
transports: {udp: 0.7, tcp: 0, tls: 0.3}
second_flow_share: 0
srtp_share: 0.2

trunks: 12
trunk_skew: {top_share: 0.2, zipf: 1.0}
single_registration_trunks: 2
trunk_register_interval_s: 60
trunk_second_register: replace
trunk_reinvites_per_s: 1000

agents: 3000
queues: 200
queue_skew: {top_share: 0.8, zipf: 1.0}

concurrent_calls: 5900
audio_sample: 0.05
answer_ratio: 0.85
ring_s: [1, 3]
call_length: {distribution: lognormal, median_s: 110, sigma: 0.8, max_s: 7200}
patience_s: [6, 15]
call_mix: {inbound: 0.01, queue: 0.99}
actions_per_call_minute: {hold: 0.1, blind_transfer: 0.02, refresh: 0.1}
quirks: {strict_source: 0.5, follows_any_source: 0.15, slow_reinvite: 0.03, silence_suppression: 0.1, late_offer: 0.05, near_wrap: 0.05, obeys_stale_cseq: 0.25, outbound_proxy_only: 0.3}

faults:
  - {id: loss, at_s: 50, kind: machine_loss, target: busiest_queue_holder, expect: survive}

pass:
  min_calls_hit: 1000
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
  lost_ringing_calls: 0
  lost_places: 0
  double_offers: 0
  wrong_reports: 0
  offer_delay_ms_max: 1000

goal:
  silence_p99_ms: 230
  silence_worst_ms: 250
  bystander_gap_ms: 60
  setup_p99_ms: 250
  offer_p99_ms: 50
  refused_share: 0.001
  record_error_ms: 1000
