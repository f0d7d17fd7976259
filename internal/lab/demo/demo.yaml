name: demo
seed: 1
warmup_s: 8
run_s: 16
settle_s: 6

servers: 3
server_skew: {top_share: 0.5, zipf: 0}
store_members: 3
network: {endpoint_rtt_ms: [10, 60]}

tenants: 5
tenant_skew: {top_share: 0.4, zipf: 1.0}
tenant_call_skew: {top_share: 0.4, zipf: 1.0}
numbers: 50
number_skew: {top_share: 0.1, zipf: 0.9}
phones: 300
nat_share: 0.9
keepalive_s: 30
trunks: 2
single_registration_trunks: 2

concurrent_calls: 60
answer_ratio: 0.8
ring_s: [1, 3]
call_length: {distribution: lognormal, median_s: 60, sigma: 0.8, max_s: 600}
call_mix: {inbound: 0.2, outbound: 0.25, internal: 0.2, menu: 0.35}
quirks: {strict_source: 0.5}

# On loopback a killed process would close its sockets and so tell everyone. A frozen one is as silent as a lost machine.
faults:
  - {id: freeze, at_s: 5, kind: pause, target: busiest_server, expect: survive}

pass:
  min_calls_hit: 1
  silence_ms_max: 5000
  lost_saved_calls: 0
  double_owners: 0
  stale_actions_accepted: 0
  dialog_errors: 0
  stuck_calls: 0
  unreachable_registrations: 0
  double_registrations: 0
  missing_records: 0
  duplicate_records: 0
  wrong_digits: 0
