name: story
warmup_s: 10
run_s: 60
settle_s: 10
lease_ms: 160
servers: 4
phones: 100
concurrent_calls: 3
call_mix: {internal: 1}
faults:
  - {id: cut, at_s: 10, kind: partition, peer: cluster, target: busiest_server, for_s: 10, expect: survive}
  - {id: drain, at_s: 30, kind: drain, target: busiest_server, for_s: 5, expect: drain}
pass:
  min_calls_hit: 1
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
goal:
  silence_p99_ms: 250
  silence_worst_ms: 250
  bystander_gap_ms: 60
  setup_p99_ms: 250
  refused_share: 0.001
  record_error_ms: 1000
