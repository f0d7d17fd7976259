# What stalls the servers in a site's drain

Times are in milliseconds unless they have a unit. **The worst gap in `sites-quarter` is still over the promised 200 in five runs of six.** None met the target of 120, and the limit is 60.

## The problem, and how we looked

At 6d446954 the worst gap was 514 to 813. Sorted by their anchors' servers, the gaps of a kept run were stalls of one process at a time, of 100 to 300, while the lab ran at most 39 late.

A copy on six cores showed the same: 3 servers, 3 members, 15,000 phones and 1,800 calls, with two servers drained onto one. A build for tracing logged each collection, the loop's lag, the time since each lane was empty, and the drops. We read those beside the runtime's trace and the kernel's.
The copy is harsher than the scenario, since the judge's 500 probing calls all land on one heir. Other work on the machine moved its busy share between 64 and 98% for one load, **which decides more than any change below**.

| Found | Change |
|---|---|
| Five servers gave four heirs some 20,000 connections in 3.5 s. In the copy the heir's loop then ran 200 to 700 behind, and a lane was not empty for up to 2 s. | A drain rests between its addresses, so that an heir adopts about 1,000 connections a second. All still leave within 18 s of its start. |
| Each move put the node's collection off again. In a series of moves the heap gathered 350 MB of garbage, and the runtime collected by itself, with no thread raised. | Only a fence puts it off, and for 128 MiB at most. |
| A collection takes every free processor, at the audio's rank. Audio that needed 0.7 of a core got 0.3. | All audio threads work during a collection, and so keep their processors. |
| An audio thread slept for 61 on an anchor's lock, while its process's ordinary threads waited up to 68 for a core. | Only that anchor's packets wait. Other locks are taken without leaving the thread. |
| An audio goroutine came to an ordinary thread, which waited 45 for a core before it could raise itself. | It always yields, each 5, so that the runtime does not preempt it. A server's threads have slices of 0.3, so that their waits are short too. |
| A holder in a far move delivered packets that the other had overtaken. | [They tell each other their newest](bugs/far-holders-overtake-each-other.md). |

## What each gained, in the copy

Each entry is one run: the share of the cores that was busy, the gaps of over 70 in established calls, and the worst of those gaps. The builds took turns on seeds 21 to 25, but not each on every seed.

| Build | Runs |
|---|---|
| Before | 74%: 6,638, 472. 78%: 12,023, 405. 85%: 28,975, 935. |
| The first four changes | 79%: 3,021, 198. 81%: 6,268, 588. 83%: 7,263, 208. 85%: 14,386, 255. |
| **With the slices and the yield**, as kept | 81%: 3,227, 293. 81%: 6,550, 140. 98%: 12,139, 315. |
| The first four, and only the slices | 81%: 4,443, 204. 84%: 22,558, 339. |
| The first four, and audio 14 steps of niceness ahead, not 10 | 82%: 10,351, 188. 92%: 9,937, 391. |
| As kept, and 14 steps | 74%: 36, 320. 77%: 2,368, 152. |
| The same, and every other thread 5 steps ahead | 64%: 35, 96. 78%: 2,515, 195. 84%: 1,531, 132. 86%: 2,862, 156. |
| As kept, and the loop raised once it is 20 behind | 83%: 12,123, 332. 85%: 18,927, 227. 87%: 16,648, 455. |

**The first four were not measured apart**, and the gain of the slices and the yield is within the noise of so few runs.

## What failed, and our wrong guesses

- **Raising every thread** gave the best audio, but took the time from the lab, which ran 174 to 250 late in three runs of four. Members would pay the same.
- **Raising a late loop** was meant for first audio, which waits for the loop. That was still 582 to 1,986, and established calls fared worse.
- Audio 14 steps ahead with the collector at 5 made a collection last 425, and two fewer processors with it at 10 gave a gap of 933. A wider spread of ranks lengthens every wait for an ordinary thread.
- We first blamed collections alone. At full size they cause no long gap while nothing moves.
- Parking a packet for a busy lock could have lost a key, since a parked packet that expired was dropped unread. A test on starved cores showed it. Such a packet's keys are now taken.

## At full size, against 6d446954

Two commits ran alternately on an otherwise idle virtual machine with 32 cores, on seeds 831140 to 831142. The scenario's settling was cut from 40 s to 12. 2f15ac1d also has the changes to fences, lists, saves and the ledger up to then.

| `sites-quarter` | 6d446954 | 2f15ac1d |
|---|---|---|
| The drain's worst gap | 813, 768, 514 | 354, 211, 285 |
| Its p99; its median | 432, 396, 102; 137, 122, 70 | 220, 126, 233; 91, 64, 67 |
| Its worst first audio, as the ends logged it | 820, 777, 162 | 298, 85, 146 |
| Its last address left after | 11, 14, 12 s | 16, 13, 15 s |
| Stale packets or actions | 5, 4, 0 | 3, 0, 0 |
| Worst silence of the site's loss | 960, 1,061, 270 | 664, 530, 546 |
| Its last list; its last claim | 1,129, 1,076, 1,199; 1,654, 1,641, 1,639 | 576, 526, 497; 2,270, 1,770, 1,545 |
| Worst silence of the server's loss | 291, 267, 298 | 372, 344, 284 |
| False takeovers; saved calls lost | None | None |
| Withheld by the host, s | 2, 29, 2 | 145, 8, 2 |

## At full size, against the release

The same method on another such machine, with the scenario as shipped and seeds 472910 to 472912. The release's first run is void, since its lab ran 175 late.

| `sites-quarter` | c6a36477 | 7160f5ed | Target; limit |
|---|---|---|---|
| Verdict | Failed three times | Failed, **passed**, failed; both for the drain's gap alone | |
| The drain's worst gap | 1,023, 712, 219 | 224, 128, 257 | 120, **missed**; 60 |
| Its p99; its median | 830, 153, 157; 201, 60, 58 | 122, 86, 147; 62, 53, 60 | |
| Worst silence of the site's loss | 330, 1,883, 508 | 703, 411, 1,036 | 460, **missed in two**; 230 |
| The same in established calls | 308, 487, 495 | 446, 410, 543 | |
| Its p99 | 289, 358, 343 | 385, 279, 298 | |
| Its last list | 1,183, 1,300, 1,143 | 491, 451, 554 | |
| Its last claim | 1,752, 1,860, 1,626 | 1,611, 1,550, 1,850 | 710, **missed**; 355 |
| New calls were refused or slow after it for | 21.3, 2.3, 2.2 s | 2.9, 1.8, 3.1 s | |
| The same from the drain's start | 11.9, 11.6, 11.7 s | 13.2, 26.5, 12.6 s | |
| Worst silence of the server's loss | 300, 257, 268 | 259, 259, 256 | |
| Worst gap of an untouched call | 996, 475, 486 | 404, 299, 258 | |
| Stale packets or actions | 16, 0, 0 | None | |
| False takeovers; saved calls lost; wrong bills | None | None | |
| Withheld by the host, s | 108, 23, 2 | 9, 3, 3 | |

So the lists come 0.7 s sooner, and **neither the last claim nor the site's worst silence has measurably gained**. Each worst silence of over 550 was a call's first audio. The second between the last list and the last claim was not traced here.

After each of those runs came `harborline` with only its loss, a warm-up of 30 s and 20 s of run, on seeds 590310 to 590312. All six passed, with no false takeover and no lost call.

| `harborline` | c6a36477 | 7160f5ed | Target; limit |
|---|---|---|---|
| Worst silence of the loss | 146, 145, 88 | 97, **809**, 118 | 80, **missed**; 60 |
| Its p99 | 91, 111, 76 | 80, 77, 79 | |
| Its last claim | 406, 479, 321 | 411, 477, 326 | |

The 809 was a call's first audio, and was not traced. The worst in an established call of that run was 98.

## A small cluster

`small-server-loss` ran alternately on six cores of a shared machine, on seeds 61101 to 61103. All six runs passed. Each has only about 20 set-ups.

| | c6a36477 | 13843843 |
|---|---|---|
| Median set-up | 7.0, 5.7, 6.5 | 5.7, 5.4, 5.9 |
| Peak MB of the two survivors together | 571, 552, 581 | **595, 576, 589** |
| Worst silence | 64, 142, 85 | 64, 64, 84 |

So a small cluster's memory is 1 to 4% larger in each pair. That was not traced.

## The cost of a call

On an idle machine, alternately, with every record checked. The two builds' ranges overlap in each row.

    go run ./bench/calls -binary ./stayline -systems stayline -cores 6 -p99 500ms -for 4s -rates 50,1500

| | c6a36477 | 1f60e9fe |
|---|---|---|
| Set-up at 50 a second: median; p99 | 6.6, 6.0, 7.4; 14, 17, 19 | 7.2, 6.3, 7.1; 12, 20, 20 |
| Set-up at 1,500 a second: median; p99 | 59, 38, 45; 820, 65, 114 | 49, 48, 44; 122, 174, 130 |
| CPU for a call at that rate | 3.30, 2.57, 2.88 | 2.97, 2.89, 2.91 |

## Fresh memory

**This is not solved.** A page's first use cost 2 µs here, and 5 to 10 µs for each 4 KB of a huge page, which the host had taken back. So huge pages were not tried in a server.
In the copy with 1,500 calls, the heir of two lost servers allocated 620 MB in 13 s. No one place had over 5% of that, so there is no large allocation to remove.

The bound on a collection that is put off halves the garbage that a takeover can map. That heir peaked at 602, 596 and 604 MB with 13843843, and at 665, 686 and 600 with 6d446954. Its page faults were not counted.
To keep the room mapped, a server could grow its heap once, and have the kernel populate that range again whenever the runtime gives it back. That costs every loaded server the room at all times. It was not built.

## What stands in the way

In all three runs of 2f15ac1d the worst gap began 9.0 to 9.7 s into the drain, just after the judge's 500 probing calls, while addresses were moving. Outside the 6 s from the sixth to the twelfth second, the two calm runs' worst gaps were 136 and 153.
The machine is 72 to 75% busy over a whole run, and we take it to be full in that moment. In the copy an audio thread then gets 30 to 45% of a core while it has no rest.

A late offer's first audio still waits its turn in up to three loops. Audio still shares the collector's stops with its process. A drain that begins server by server also has each address choose its backups two or three times, and copy its marks each time.
