# A provider's traffic: four calls in five use a trunk, one tenant makes 60% of the calls, and one trunk carries 70%.
name: provider
warmup_s: 1
run_s: 3600
settle_s: 1

servers: 3
store_members: 3
server_skew: {top_share: 0, zipf: 0}
network: {sites: 1, cluster_rtt_ms: 0, endpoint_rtt_ms: [0, 0], endpoint_loss: 0, address_move_ms: 0}

tenants: 100
tenant_skew: {top_share: 0.12, zipf: 1.0}
tenant_call_skew: {top_share: 0.6, zipf: 1.0}
phones: 20000
numbers: 100
number_skew: {top_share: 0.1, zipf: 1.0}
trunks: 10
trunk_skew: {top_share: 0.7, zipf: 1.0}
single_registration_trunks: 0
nat_share: 0
transports: {udp: 1, tcp: 0, tls: 0}
srtp_share: 0

concurrent_calls: 1
answer_ratio: 1
call_length: {distribution: lognormal, median_s: 1, sigma: 0, max_s: 1}
patience_s: [60, 60]
call_mix: {inbound: 0.4, outbound: 0.4, internal: 0.2, ring_group: 0, forwarded: 0}
