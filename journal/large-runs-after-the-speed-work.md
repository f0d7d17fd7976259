# The large scenarios, after the stable standbys, the turns and the new gate

Every run that was made is listed, and none was repeated on the same build to get another verdict. [The runs before](scenarios-at-level-4.md) are the starting point.
Times are in milliseconds unless they have a unit.

## The method

Each batch of runs had a fresh virtual machine with 32 AMD EPYC cores that did no other work, though its host had other tenants.

    stayline lab run scenarios/NAME.yaml --seed SEED

"Withheld" is the processor time that the host kept from the machine. It ranged from 2 s to 3,168 s, and explains more of the difference between two runs than most changes do.
The cores were also slower than in the runs before: `sites-quarter` took about 4,400 s of CPU with its lab, and kept the machine 77 to 81% busy.
After the second run on a starved host, a scenario was started only if 3 s of busy loops on all cores lost at most 3% to the host. That did not keep the host quiet for the whole run.

The busy shares are from `/proc/stat`, over the 170 s from the first fault. The first four runs also had `perf record -a -g -F 99` for 10 s, between the server's loss and the site's.
Three runs of `sites-quarter` (ec673880, 3f1b4407 and 8c467823) had a judge that also listed every gap, which changes no verdict.

## Two sites

Each silence is given as p50, p99 and worst. "Late" is how late the lab ran, in its audio or its signalling.

| Scenario | Seed | Build | Verdict | Server | Site | Drain | Late | Withheld |
|---|---|---|---|---|---|---|---|---|
| `sites-quarter` | 772011 | 5cdc119e | **Failed**, void | 657, 4,692, 8,817 | 1,778, 6,033, 11,740 | 440, 1,185, 2,398 | 14,974 | 3,168 s |
| `sites-quarter` | 772011 | ec673880 | **Failed**, void | 296, 2,286, 3,556 | 274, 818, 1,636 | 114, 243, 510 | 1,992 | 292 s |
| `sites-quarter` | 772011 | fe4fb618 | **Failed**, void | 203, 266, 283 | 200, 252, 1,826 | 116, 366, 861 | 235 | 12 s |
| `sites-quarter` | 772011 | 3f1b4407 | **Failed** | 112, 271, 318 | 214, 372, 425 | 54, 98, 196 | 387 | 6 s |
| `sites-quarter` | 772011 | 8c467823 | **Failed**, void | 956, 2,783, 3,068 | 671, 3,763, 5,315 | 346, 1,282, 1,712 | 1,652 | 2,432 s |
| `sites-quarter` | 772011 | c4709801 | **Failed**, void | 87, 254, 284 | 288, 1,237, 1,944 | 187, 659, 843 | 270 | 188 s |
| `sites-quarter` | 640219 | 73d59be9 | **Failed** | 190, 499, 938 | 235, 569, 676 | 93, 254, 425 | 498 | 148 s |
| `sites-quarter` | 308841 | 2a60aef0 | **Failed**, void | 163, 435, 450 | 207, 288, 1,068 | 318, 2,201, 2,643 | 578 | 23 s |
| `sites-third` | 915573 | 73d59be9 | **Failed**, void | 376, 906, 1,308 | 247, 592, 625 | 241, 712, 1,148 | 278 | 109 s |
| `sites-full-tenth` | 381907 | ec673880 | **Failed**, void | 987, 12,120, 14,860 | The fault broke off. | 5,819, 9,880, 14,261 | 737 | 2 s |
| `sites-full-tenth` | 727461 | 2a60aef0 | **Failed**, void | 860, 3,687, 3,728 | 442, 3,358, 5,838 | 4,093, 5,890, 10,264 | 705 | 4 s |

The same runs broke these other limits.

| Scenario | Build | Saved calls lost | False takeovers | Wrong bills | Stale actions | Wrong refusals | Others |
|---|---|---|---|---|---|---|---|
| `sites-quarter` | 5cdc119e | 2,186 | 1 | 1,238 | 230 | 6,176 | 352 dialog errors, 1,434 unreachable phones, 270 missing and 7 needless re-INVITEs, 245 bystanders, a stuck call |
| `sites-quarter` | ec673880 | 0 | 0 | 9 | 190 | 441 | |
| `sites-quarter` | fe4fb618 | 0 | 0 | 3 | 0 | 0 | |
| `sites-quarter` | 3f1b4407 | 0 | 0 | 2 | 0 | 0 | |
| `sites-quarter` | 8c467823 | 6 | 0 | 122 | 124 | 6,234 | A dialog error, 1,013 unreachable phones, a missing and a needless re-INVITE, a silence of 12 s |
| `sites-quarter` | c4709801 | 1 | 0 | 1 | 1 | 0 | A stuck call |
| `sites-quarter` | 73d59be9 | 0 | 0 | 8 | 257 | 0 | |
| `sites-quarter` | 2a60aef0 | 0 | 0 | 0 | 0 | 0 | |
| `sites-third` | 73d59be9 | 0 | 0 | 25 | 579 | 3,654 | 694 unreachable phones |
| `sites-full-tenth` | ec673880 | 3,329 | 23 | | 505 | 37,338 | 1,491 dialog errors, 836 unreachable phones, 2,971 bystanders, 7,145 stuck calls; no record could be read |
| `sites-full-tenth` | 2a60aef0 | 303 | 1 | 1,276 | 2 | 34,515 | 386 missing records, 1,189 stuck calls, 14 dialog errors, 1,412 unreachable phones, 51 missing and 14 needless re-INVITEs, a silence of 13 s |

- **One more run of `sites-quarter`**, at 65f37f0e with seed 342725 and on another idle machine, **failed** and was void: the lab ran 124 late, and 237 s were withheld. Its silences were 346, 410 and 444 for the server, 210, 418 and 1,130 for the site, and 168, 508 and 953 for the drain. It had 48 stale packets as the site returned, and broke no other limit. The drain's worst gaps began 11.6 s into it, as they did at c4709801 and within 3 s of that in three more runs, so that moment is the first thing to trace.
- **Drains.** The gap of 2,643 at 2a60aef0 is the worst of `sites-quarter` on a quiet host, and was not traced. It began 0.24 s after the address of one end had moved, and 123 packets were lost. Leaving out the two starved hosts, a drain of five servers onto four had worst gaps of 861, 843 and 2,643, and one of four onto five 510, 196 and 425.
- **Bills.** Nearly all that were looked at had a needless doubt of 1.5 to 6 s. Most of those calls ended while the returned site took its addresses back, or about a second before the site's loss. One at ec673880 and one at 3f1b4407 ended just before that loss, and were billed 3.3 and 3.8 s short. At 73d59be9 a call that a drain had moved ended long after, with the right length, and still had a doubt of 3.5 s.
- **Stale audio** at 73d59be9 was 206 to 226 old, and came 0.2 to 0.4 s after an address went home to the other site.
- **The call lost at c4709801** had moved twice, and timed out 35 s after the site's loss. The stale action of that run was a 200 to a BYE from the lost server's epoch, which a phone on TLS took 0.9 s after the loss. Seventeen adopted connections were reset for a gap. None of this was traced. That build lost an adopted connection's restriction when it set the DSCP, which 31613fa6 fixes, and after it no phone had to reconnect, except in `sites-full-tenth`.
- **`sites-third`** reached its 10,000 calls, and kept the machine 86% busy. The servers refused 39% of new calls.
- **`sites-full-tenth`** at ec673880 reached 9,584 of its 30,000 calls, and the machine was full from about 3,000. Its 36 servers and 5 members kept 28% of the machine busy without any phone, and about 47% with all phones and no call. The lab's fault of the site overflowed a netlink socket, and the store did not answer afterwards. The directory took 36.7 s. At 2a60aef0 all three faults ran and the directory took 19.4 s, but the warm-up reached only 8,948 calls, the machine was 96% busy and 71% of new calls were refused.

## What stands in the way

The machine is full, and audio fills it. The CPU of the servers in `sites-quarter` did not change measurably: it was 2,219 s at ec673880, 2,083 s at 73d59be9 and 2,236 s at 2a60aef0.

| Cores, of 32 | `sites-quarter`, 73d59be9 | `sites-third`, 73d59be9 | `sites-full-tenth`, ec673880 |
|---|---|---|---|
| Servers | 12.6 | 13.6 | 16.3 |
| Members | 1.9 | 1.6 | 1.6 |
| Wardens and grantors | 0.9 | 1.1 | 2.0 |
| The lab's endpoints | 7.3 | 8.1 | 6.9 |
| The lab's lines between sites | 1.7 | 1.9 | 1.4 |
| User, system, soft interrupts and idle, in % | 35, 25, 17, 19 | 36, 28, 19, 14 | 51, 28, 12, 8 |

| Share of the servers' CPU, in % | `sites-quarter`, fe4fb618 | `sites-full-tenth`, ec673880 |
|---|---|---|
| The relay | 62 | 26 |
| Of which sending frames, with the lab's bridge and its rules | 29 | 5 |
| Of which sending to other servers | 6 | 10 |
| The marks of connections | 6 | 12 |
| The call loop | 7 | 12 |
| Allocation and the collector, in all parts | 5 | 12 |

So a cheaper call hardly shows in these scenarios. A third of the machine's work is the lab's own, and the servers pay for the lab's bridge too, since the kernel carries a frame on its sender's time.

## `harborline`

| Seed | Build | Verdict | Loss | Freeze | Drain | Untouched calls | Late | Withheld | CPU of the nodes |
|---|---|---|---|---|---|---|---|---|---|
| 771937 | 8c467823 | **Failed** for the drain's gap, void | 179 | 176 | 261 | 674 | 562 | 216 s | 2,293 s |
| 771937 | 73d59be9 | Passed | 168 | 133 | 70 | 171 | 193 | 30 s | 2,297 s |
| 552903 | 2a60aef0 | Passed | 142 | 107 | 76 | 107 | 83 | 14 s | 2,271 s |

None lost a call, or had a wrong bill or a false takeover. The failed run's worst gaps came 31 s after the drain began, nearly all on one server that was not drained.

## The cost of a call

    go run ./bench/calls -binary ./stayline -systems stayline -cores 6 -p99 500ms -for 8s -rates 50,1500

The builds ran alternately, with a fresh seed in every run, and every run's records were right.

| | b9838188 | c4709801 |
|---|---|---|
| µs of CPU for a call, at 1,500 a second | 3,298, 3,120, 3,085 | 2,517, 2,495, 2,499 |
| Set-up at that rate, p50 | 32, 27, 24 | 40, 38, 39 |
| The same, p99 | 173, 140, 102 | 137, 85, 108 |
| Set-up at 50 a second, p50 | 6.4, 5.9, 6.2 | 5.8, 5.6, 6.6 |
| The same, p99 | 18, 16, 17 | 15, 18, 20 |
| ms of CPU for a call, at that rate | 27.4, 25.2, 24.3 | 25.1, 24.4, 25.6 |

A call costs a fifth less, and a busy server's typical set-up is 12 ms slower. The steps on the way ran in turn on another machine, for 5 s at 1,500 a second:

| Build | µs of CPU for a call | Set-up p50 | p99 |
|---|---|---|---|
| 918177b9, before the turns | 3,092, 3,329, 3,454 | 21, 31, 37 | 88, 135, 229 |
| f1c82590, with the turns | 3,030, 3,185, 3,078 | 44, 53, 42 | 219, 202, 142 |
| d11b1f7a, with the new gate | 2,984, 3,074, 3,150 | 48, 48, 46 | 200, 219, 166 |
| 67006216, with fewer allocations and the stable standbys | 2,804, 2,972, 2,988 | 39, 43, 41 | 164, 122, 137 |
| 3f1b4407 | 3,082, 2,994, 3,033 | 43, 40, 42 | 146, 151, 148 |

On a third machine, two runs each of 6 s gave 3,348 and 3,223 µs for 5cdc119e, and 2,817 and 2,621 for fe4fb618. At 2,500 a second, 5cdc119e refused 13 and 14%. fe4fb618 refused none there, with a p99 of 1,120 and 281, and 10% in its one try at 3,500.

### Held for 60 s

With `-for 60s -p99 100ms -rates 1000`, alternately:

| | b9838188 | e0e66928 |
|---|---|---|
| µs of CPU for a call | 4,306, 4,030, 4,039 | 3,483, 3,407, 3,388 |
| Set-up p50 | 22, 20, 20 | 37, 36, 36 |
| Set-up p99 | 121, 78, 67 | 80, 81, 76 |

In one run at 1,500 a second, e0e66928 missed the limit with a p99 of 111, at 2,614 µs for a call. So the highest rate that held is still 1,000.
On the same machine, in one run of 8 s for each rate, the tuned rival sustained 4,000 a second (p99 50, 1,288 µs) and not 5,000 (p99 274).

### Relayed calls for each core

    go run ./bench/relay -calls 4000 -srtp false -rounds 1 -length 2s -relays ring,rtpengine

b9838188 relayed 1,951, 1,677 and 1,550, e0e66928 relayed 1,814, 1,478 and 1,562, and rtpengine 490, 483 and 482. No packet was lost. That is no gain, and 3.1 to 3.7 times rtpengine.

## A small cluster

The first scenario is `small-server-loss` with `lease_ms: 10` and the rival's load: 4,000 phones on UDP without NAT or delay, and 700 calls that last. It is too short for the probing calls, so its verdict is `not_run`. No run broke a limit or had a false takeover.
The second has three servers, three separate members, 30 phones, one call and no fault. The builds ran alternately under one lab (`--binary`).

| | b9838188 | c4709801 |
|---|---|---|
| Worst silence of the loss, seeds 50312 to 50314 | 51, 65, 64 | 49, 64, 46 |
| Resident MB of its three nodes | 1,013, 1,053, 1,054 | 1,016, 1,001, 1,004 |
| Resident MB of their wardens and grantors | 562, 562, 562 | 576, 577, 576 |
| Cores of an idle server with its warden | 0.12, 0.12, 0.13 | 0.10, 0.12 |
| Cores of an idle member with its grantor | 0.25, 0.27, 0.29 | 0.25, 0.29 |
| Peak MB of an idle server; of a member | 151 in each; 185, 188, 181 | 153, 152, 153; 190, 188, 184 |

The cores of the newer build's third idle run were not kept. One earlier run of each scenario, at 8c467823, had a worst silence of 72 (seed 50311), and 0.10 and 0.25 cores.

## Not run

`sites-third` ran on one seed of the three that the target asks for. `sites-full`, `sites-full-queues`, `rolling-restart`, `far-sites` and `harborline-browsers` were not run on this machine.
