# Leads on sites, slow disks and slow moves

None of these is traced. Most were seen on a crowded machine.

| Lead | Seen |
|---|---|
| A passing run of that script had a wrong bill and a missing re-INVITE. | Once |
| One end was silent for 640 ms in a site's loss, and the rest for 367 at most. Its anchor may have had no copy. | Once |
| A returning server took over 2 s from its join to its first renewal, on a busy kernel. It now has 4 s; opening the packet rings is suspected. | 6 times in one run |
| `go test ./internal/sim -run LoanSeeds -first 5697 -seeds 1`: with sites 120 ms apart and saves of 240 ms, a hunt group's last member rang for 0.2 s, since its time had run during the saves. It still does. The story gives each member 1 s, where the default is 20. | 1 of 1,200 seeds |
| `sites-quarter` [fails](new-calls-between-sites.md#at-a-quarter-of-the-targets-size) for the gap in its drain, a few stale packets and a needless doubt. | 3 of 3 runs |
| With the lab 11 s late, it lost 191 calls. | Once |
