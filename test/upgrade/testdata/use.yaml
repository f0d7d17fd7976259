name: use
catches: Short calls leave records and registrations of every kind.
size: small
cores: 1
wall_limit_s: 45
seed: 1
warmup_s: 3
run_s: 2
settle_s: 2
servers: 3
tenants: 3
numbers: 10
phones: 90
register_interval_s: {nat_udp: 600, other: 600}
trunks: 2
concurrent_calls: 15
answer_ratio: 0.8
ring_s: [0.1, 0.5]
call_length: {distribution: lognormal, median_s: 2, sigma: 0.5, max_s: 5}
call_mix: {inbound: 0.3, outbound: 0.3, internal: 0.2, ring_group: 0.1, forwarded: 0.1}
