# Who calls whom: the rival's kind of phones, in Harborline's uneven tenants. The command sets the rate and the length of calls.
name: calls
warmup_s: 1
run_s: 3600
settle_s: 1

servers: 3
store_members: 3
server_skew: {top_share: 0.4, zipf: 0.3}
network: {sites: 1, cluster_rtt_ms: 0, endpoint_rtt_ms: [0, 0], endpoint_loss: 0, address_move_ms: 0}

tenants: 100
tenant_skew: {top_share: 0.12, zipf: 1.0}
tenant_call_skew: {top_share: 0.15, zipf: 1.0}
phones: 4000
numbers: 0
trunks: 0
single_registration_trunks: 0
nat_share: 0
transports: {udp: 1, tcp: 0, tls: 0}
srtp_share: 0

concurrent_calls: 1
answer_ratio: 1
call_length: {distribution: lognormal, median_s: 1, sigma: 0, max_s: 1}
patience_s: [60, 60]
call_mix: {inbound: 0, outbound: 0, internal: 1, ring_group: 0, forwarded: 0}
