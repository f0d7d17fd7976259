name: racks
catches: A server freezes in one rack, and a router is lost in the other, with addresses that move by BGP.
seed: 1
warmup_s: 6
run_s: 24
settle_s: 12
servers: 3
store_members: 3
addresses: bgp
tenants: 3
numbers: 20
phones: 200
nat_share: 0.9
trunks: 1
concurrent_calls: 30
call_length: {distribution: lognormal, median_s: 100, sigma: 0.1, max_s: 200}
patience_s: [15, 20]
call_mix: {inbound: 0.35, outbound: 0.35, internal: 0.3}
faults:
  - {id: f1, at_s: 2, kind: pause, target: busiest_server, for_s: 4, expect: survive}
pass: {min_calls_hit: 3, lost_saved_calls: 0, double_owners: 0, missing_records: 0, duplicate_records: 0}
