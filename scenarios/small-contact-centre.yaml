name: small-contact-centre
catches: A server is lost while its calls wait in queues, meet in rooms and are recorded, and a third of the phones are browsers.

size: small
cores: 2
wall_limit_s: 70
seed: 1
warmup_s: 10
run_s: 14
settle_s: 10

servers: 3
server_skew: {top_share: 0.4, zipf: 0.2}
store_members: 3
store_placement: shared
addresses: floating
network: {sites: 1, cluster_rtt_ms: 0, endpoint_rtt_ms: [10, 60], endpoint_loss: 0.0, address_move_ms: 0}

tenants: 3
tenant_skew: {top_share: 0.4, zipf: 1.0}
tenant_call_skew: {top_share: 0.4, zipf: 1.0}
numbers: 100
number_skew: {top_share: 0.1, zipf: 0.9}

phones: 300
register_interval_s: {nat_udp: 60, other: 600}
nat_share: 0.9
nat_timeout_s: 90
keepalive_s: 30
transports: {udp: 0.35, tcp: 0, tls: 0.35, wss: 0.3}
second_flow_share: 0
srtp_share: 0.4
recorded_share: 0.5

trunks: 3
trunk_skew: {top_share: 0.55, zipf: 1.0}
single_registration_trunks: 2
trunk_register_interval_s: 120
trunk_second_register: refuse
trunk_reinvites_per_s: 200

agents: 18
queues: 3
queue_skew: {top_share: 0.4, zipf: 1.0}

concurrent_calls: 50
answer_ratio: 0.9
ring_s: [1, 3]
call_length: {distribution: lognormal, median_s: 15, sigma: 0.8, max_s: 3600}
patience_s: [6, 15]
call_mix: {inbound: 0.1, outbound: 0.1, internal: 0.1, queue: 0.5, conference: 0.2}
actions_per_call_minute: {hold: 0.3, blind_transfer: 0.05, attended_transfer: 0.08, dtmf: 0.2, refresh: 0.1, pause_recording: 0.15, park: 0.02, listen: 0.03}
quirks: {strict_source: 0.5, follows_any_source: 0.1, slow_reinvite: 0.03, silence_suppression: 0.1, late_offer: 0.05, near_wrap: 0.05, obeys_stale_cseq: 0.2, outbound_proxy_only: 0.5, rtcp: 0.5, session_timer: 0.2}

faults:
  - {id: loss, at_s: 5, kind: machine_loss, target: busiest_server, expect: survive}

pass:
  min_calls_hit: 5
  silence_ms_max: 5000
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
  lost_places: 0
  double_offers: 0
  wrong_reports: 0
  wrong_digits: 0
  lost_messages: 0
  overheard_audio: 0
  recording_gap_ms: 1000

goal:
  silence_worst_ms: 1000
  record_error_ms: 1000
