# What the pair can carry: UDP phones without NAT that call each other, and talk for the whole run.
name: rival
warmup_s: 12
run_s: 25
settle_s: 2

servers: 1
store_members: 1
network: {sites: 1, cluster_rtt_ms: 0, endpoint_rtt_ms: [0, 0], endpoint_loss: 0, address_move_ms: 0}

tenants: 4
phones: 4000
numbers: 0
trunks: 0
single_registration_trunks: 0
nat_share: 0
transports: {udp: 1, tcp: 0, tls: 0}
srtp_share: 0

concurrent_calls: 700
answer_ratio: 1
call_length: {distribution: lognormal, median_s: 100000, sigma: 0, max_s: 100000}
patience_s: [60, 60]
call_mix: {inbound: 0, outbound: 0, internal: 1, ring_group: 0, forwarded: 0}
