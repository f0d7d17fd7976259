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

## `harborline`, beside b9838188

The two builds ran alternately, in the order of the table, and the newer build's lab judged both (`--binary`). The first pair ran on one machine and the others on a second, whose host was much busier.

| Seed | Build | Verdict | Loss | Freeze | Drain | Untouched calls | Late | Withheld | CPU |
|---|---|---|---|---|---|---|---|---|---|
| 771937 | b9838188 | **Failed**, for 2 reused CSeqs | 141 | 99 | 67 | 104 | 108 | 9 s | 2,388 s |
| 771937 | ddd866a6 | Passed | 130 | 152 | 62 | 116 | 127 | 11 s | 2,367 s |
| 604283 | b9838188 | **Failed**, for a reused CSeq | 128 | 170 | 89 | 246 | 332 | 140 s | 2,426 s |
| 604283 | 40d8a3ec | **Failed**, as described below | 628 | 2,670 | 576 | 2,198 | 1,610 | 317 s | 2,514 s |
| 918356 | b9838188 | **Failed**, for 5 reused CSeqs and the drain's gap | 378 | 343 | 282 | 616 | 891 | 448 s | 2,438 s |
| 918356 | 40d8a3ec | Passed | 104 | 392 | 97 | 395 | 144 | 42 s | 2,410 s |

None of the six lost a saved call, or had a wrong bill or a false takeover. The newer build reused no CSeq. Since the host's share differed so much, only the first pair's silences can be compared.

The newer build's failed run had a drain's gap of 576, 16 stale actions, 79 unreachable phones and 17 wrong refusals, and refused 1.1% of new calls. The refusals that were looked at were 503s, one of them before any fault.
b9838188 refused nothing in a run from which the host withheld more, and its silences there were shorter. The new refusal of calls on a server that lacks processor time may explain the 503s, but that was not traced. One run of each cannot tell whether the newer build bears a busy host worse.

## `sites-quarter` at ddd866a6

Seed 772011 ran again, since the rule for refusing new calls had changed. It **failed**, with the lab 824 late, 20 s withheld and 2,638 s of CPU.

| | e56eb651 | ddd866a6 |
|---|---|---|
| Worst silence: the server; the site; any call | 1,755; 372; 1,755 | 314; 345; 3,185 |
| The drain's gap: p50; p99; worst | 159; 396; 996 | 192; 502; 580 |
| Unreachable phones | 90 | 0 |
| Wrong refusals | 0 | 206 |
| Stale packets | 4 | 2 |
| Bills with a needless doubt | 1 | 1 |
| Lost saved calls; false takeovers | 0; 0 | 0; 0 |

The three wrong refusals that were looked at were 503s from one server, 11 s before the first fault.

## The cost of a call

    go run ./bench/calls -binary ./stayline -systems stayline -cores 6 -p99 500ms -for 8s -rates 1000,1500,2000

The builds ran alternately, three times each, with a fresh seed in every run.

| Calls a second | b9838188: µs of CPU for a call | ddd866a6 | b9838188: set-up p99 | ddd866a6 |
|---|---|---|---|---|
| 1,000 | 4,347, 4,000, 4,011 | 4,001, 4,058, 4,015 | 139, 68, 44 | 78, 78, 55 |
| 1,500 | 3,171, 3,003, 3,203 | 3,170, 3,050, 3,115 | 206, 128, 117 | 220, 130, 176 |
| 2,000 | 2,506, 2,566, 2,660 | 2,567, 2,548, 2,556 | 321, 352, 265 | 535, 355, 167 |

The cost did not change measurably. b9838188 sustained 2,000 a second in all three runs. ddd866a6 did in two, and in its first it refused 629 of 16,000 calls with 503. Every run's records were right.
