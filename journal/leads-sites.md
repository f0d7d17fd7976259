# Leads on sites, slow disks and slow moves

None of these is traced. Most were seen on a crowded machine.

| Lead | Seen |
|---|---|
| `gray-slow-disks-stall-takeover` broke P1, with up to 43 calls lost. | 5 of 18 runs |
| A passing run of that script had a wrong bill and a missing re-INVITE. | Once |
| A server that tries a dead uplink again silences its calls for about 3.7 s each time. | |
| Sites with ARP behind routers stay silent across a cut. | |
| After the leader's site is lost, fences commit up to 700 ms after the election. `store/etcd/hedge.go` is suspected. | |
