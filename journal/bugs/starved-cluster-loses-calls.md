# A cluster whose machines are all starved can lose calls

This bug is open. When all servers are slow together, the answer should be longer leases and 503s, and never a lost call.

| Run | The lab's own lateness | Saved calls lost | Wrong bills |
|---|---|---|---|
| `hundred-servers` on 32 cores | 10 s | 0 | 0 |
| The same under a profiler | 13 s | 2 | 23 |
| `sites-quarter`, seed 619407, whose host took the cores away for 843 s in all | 11 s | 191 | 92 |
| `harborline-browsers`, seed 279960 | 4 s | 0 | 1, which was 1.5 s short |
| `crowded-machine`, with sampled audio | | 0 of 22,250 | 0 |

The simulated phones shared those cores, and hang up after 6 to 15 s of silence. So the runs cannot say how much was the cluster's fault. The lost calls were not traced.
The two runs of `hundred-servers` also had 4 and 38 false takeovers, and [what saturates that machine](../hundred-servers.md#what-is-left) is known.

    test/open/scenario hundred-servers
