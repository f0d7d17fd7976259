# The large scenarios at level 4

Every run that was made is listed, and none was repeated to get another verdict. The machine was a virtual one with 32 AMD EPYC cores that did no other work, though its host had other tenants.
Times are in milliseconds unless they have a unit. "Late" is how late the lab's own audio ran, and "withheld" is the processor time that the host kept from the machine. CPU is that of all nodes over the whole run.

## While the fixes landed

| Scenario | Seed | Build | Verdict | Worst silence by fault | Late | Withheld | CPU |
|---|---|---|---|---|---|---|---|
| `sites-quarter` | 1 | 582e57e6 | **Failed** | Server 9,681, site 1,325, drain 2,736 | 1,881 | 431 s | 2,582 s |
| `sites-quarter` | 483119 | 582e57e6 | **Failed** | Server 699, site 1,102, drain 1,332 | 355 | 20 s | 2,658 s |
| `sites-quarter` | 772011 | e56eb651 | **Failed** | Server 1,755, site 372, drain 996 | 438 | 22 s | 2,715 s |
| `long-recordings` | 6204417 | e56eb651 | Passed | Site 341 | 20 | 13 s | 2,543 s |
| `stress-drain-late-offers` | 1 | e56eb651 | Passed | Drain 88 | 6 | 0.3 s | 234 s |
| `hundred-servers`, with `--node-cores 29` | 1 | 61f5225a | **Failed** | No saved call was hit. | 69 | 20 s | 3,526 s |
| `far-sites`, on 26 cores | 730113 | 61f5225a | Void | Site 425, drain 182 | 194 | 20 s | 1,921 s |
| `rolling-restart` | 730113 | 61f5225a | Void | Twelve drains, from 53 to 182 | 243 | 27 s | 2,330 s |

No run had a false takeover. Only the first lost a saved call, and only the first and third had a wrong bill.

- **`sites-quarter`, seed 1.** It lost 48 saved calls and had a silence of 11.5 s, 47 wrong bills, 105 stale actions, 62 unreachable phones, 240 wrong refusals, one dialog error and one missing re-INVITE. The lost server's calls were claimed only after 5.5 s. The one lost call that was looked at timed out 30 s after that loss.
- **Seed 483119.** Only the drain's gap broke its limit. The 1,332 was a wait for first audio, and the worst gap of an established call was 685.
- **Seed 772011.** Beside the drain's gap, 90 probing calls did not ring after the server's loss, whose claims took 3.4 s. The two that were looked at got 503, and 1.1% of all new calls were refused. Four ends heard stale audio, and one bill had a needless doubt of 2 s. The worst gaps fell in the 3.5 s in which five servers released all their 20 addresses.
- **`long-recordings`.** It made 2,002 recordings, of which the fault hit 393. None was wrong, and the longest gap was 524.
- **`hundred-servers`.** The nodes' cores were 98% busy, and the warm-up reached none of its 500 calls and 9,303 of 10,000 phones. The servers refused 84% of calls. The run had 611 wrong refusals, 98 unreachable phones and 81 bystanders that registered again.
- **`far-sites` and `rolling-restart`.** Neither broke a limit, and [at level 3](scenarios-at-level-3.md) the same seed had drain gaps of 425 and 232. Both are void, since the lab may run only 118 late beside a gap of 182, so they do not prove the limit of 200.

The lab ran too late in all three runs of `sites-quarter` too, so their silences are partly its own.

At 61f5225a, `test/repro/strangers-fill-the-routers-table`, which runs `stress-flood-loss` with its flood, said ok with a silence of 226.
An audit of two sites (seed 560402, 4 minutes) ran on the six cores that `far-sites` and that script left free, and exited with status 0.
