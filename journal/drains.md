# Drains that make before they break

## The problem

P2 allows a drain a gap of under 200 ms. At b9838188 a site's drain in `sites-quarter` had 344 to 572 ms, and a rolling restart 232.
Earlier traces had shown that every such gap was the first audio of a call whose INVITE had no offer, so that its answer came in the ACK.

## How we looked

We added log lines at each step, save, order and phase of a move, and read the story of each call with a long gap. The scenario has two sites 70 ms apart, 4 servers, 5 members,
3,000 phones on TLS and 250 short calls, all with late offers, and one site is drained in 6 s. It ran on 5 cores of a shared machine, 70 to 80% busy. **Each figure is from one run**, and the noise is large.

| Found in the stories | Change | What it gained, against the build before it |
|---|---|---|
| Plain RTP was meant to pass before the ACK, but a carrier's did not. Its anchor learnt the address only after the ACK's save. | Every caller's first answer reaches the anchors before its save, as SRTP's already did. | First audio over 80 ms: 36 to 3 before the drain, and 64 to 24 in it |
| The store's leader stayed until 2 s after the site's last address had gone. | It leaves within 0.3 s once all the site's servers drain. | Over 80 ms in the drain: 24 to 12, and over 200: 8 to 2. Median set-up 340 to 297 ms. |
| An ACK came while its connection stood still, or was lost between two holders. | An address leaves only while no such ACK is due. Once it is leaving, a 200 with an offer waits for the heir. | Not shown by itself: both runs were starved (36 and 33 over 200 ms). |
| The ACK was taken, but the anchors' address was between holders, and their orders waited 230 ms. | The last holder takes those orders too. | Over 200 ms: 33 to 8, and the worst 760 to 243 |
| The ACK waited behind the save of an anchor's first report. | That save runs beside the call, and the ACK goes ahead of reports. | ACKs that waited so: 87 of 460 to 8 of 452 |
| A call was handed over just before its ACK, which cost 800 ms. The wait had been counted from when the drain first asked for the call. | It counts from the 200. | Shown only in the simulation |
| The last holder stopped 250 ms after the move, whether or not the heir had its orders. | It goes on for all of the second that P3 allows. | Shown only in a stepped test, with orders 700 ms late |
| With three sites and a network that takes 100 ms, the heir sent a 200 at once. Its ACK went to the last holder and was lost: 645 ms. | The heir sends nothing until `move_time` is over. | Not shown by itself. With the next change too, and on a calmer host, the same seed had 91 ms. |
| A datagram that came between the release and the network's move was lost, and cost 500 ms. | The last holder reads on for 400 ms. | Not shown by itself |

## Results

Each is one run. The copies are cut to 8 cores, and have shorter calls and more late offers than their scenarios.

| Run | Worst gap in a drain, ms | Verdict |
|---|---|---|
| Two sites, 900 calls, all with late offers, on a quiet machine, without the last two changes | 88, and 61 in an established call. It had been 592 on ten shared cores. | Pass |
| A copy of `far-sites`: 6 servers, 300 calls | 91, and 61 in an established call. Two new calls of 191 took 1.1 and 1.2 s to ring. | Pass |
| A copy of `rolling-restart`: three drains, 900 calls, without the last two changes | 104 | Pass |
| A copy of `harborline-browsers`: three drains, 450 calls | 42 | Pass |
| `sites-quarter`, seed 772011, without the last two changes | **996**, with a median of 159, and in established calls too | **Fail** |

In `sites-quarter` five servers released 20 addresses in 3.5 s, and the lab itself ran 438 ms late. Nearly every call had a gap then, so we take the cause for a lack of processor time while the heirs adopt some 20,000 connections. It was not traced.
That run had no stale packet in its drain, but four at other times, which were not traced either.

## Two choices

The 200 that waits for the heir is a trade. The caller hears ringing for as long as the move takes, instead of silence for longer. The callee waits either way.

A last holder does not read on within 32 s of an outage. A message may then be a late copy, and what dates it left with the address.

## Stale audio

Between far sites both holders may deliver one stream, and each drops only what it has itself seen overtaken. A sender or a server that catches up after a stall sends a burst.
If the network moves in mid-burst, the heir delivers the newest packets and the last holder the oldest. That fits the sightings: all came just after a stall, and some were only 70 ms old.
A stepped test shows it, but no stale packet of a full run was traced.

| Option | Verdict |
|---|---|
| One server speaks at a time, and passes a token | It ends the whole kind, and needs a new protocol. Not built. |
| A late packet is offered to the heir | Later packets then overtake it at the last holder, unless the permit ends too, and that adds 70 ms to a gap that is long already. Not built. |
| **The last holder drops a backlog that is 150 ms behind its stream's timestamps** | Chosen. It costs nothing outside a move. Lateness that lasts 40 ms is taken for a longer way, and passes. |

## What failed

- **We took the 487s of a ring group's other phones for saves that the ACK waits behind**, and wrote a rule to put them off. Its test passed without it. We had counted the ACKs of cancelled calls too. The rule was deleted.
- The first two tests of stale audio and of the report's save also passed without their fixes, and were rewritten until they did not.
- **A rest between a server's addresses** (`experiments/unfinished/rest-between-moves.patch`). With 12,000 phones on a starved machine, connections stood still for 680 ms at the first address and 1,900 at the last, since heirs adopt several at once.
  With a rest of twice the time of leaving, the median was 860 ms against 980, the worst was the same, and the last address left 2 s later. That would overrun a drain of 6 s, so it is not in. A calm machine at full size should decide.

## Why the median call had a gap of 190 ms

`sites-quarter` then had a median gap of 192 ms in its drain, where the roofline is one crossing and a packet, about 55. A call's figure is its worst gap in 30 s, so one stall of each server sets the median.

We cut the scenario down to 6 or 11 cores, with its mix and its network, and set each gap beside a profile of the machine and a trace of the servers' runtimes.

| Copy, before any change | Cores busy before the drain | Median; worst gap |
|---|---|---|
| 4 servers, 1,400 calls, 11 cores | 61% | 20; 107 |
| 2 servers, 1,300 calls, 6 cores | 63% | 54; 112 |
| 4 servers, 1,400 calls, 6 cores | about 85% | 106; 187, and 131; 1,642 |
| 4 servers, 2,600 calls, 11 cores that also compiled | 94% | 208; 4,096 |

**So the move itself was at its roofline, and the gaps came from a busy machine.** A server that gives away four addresses in 1.3 s costs 1.3 cores meanwhile, spread over adoption, the calls' loop and a dozen smaller things.
The raised audio threads got a core within 5 ms at the 99th percentile, but ordinary threads waited 24 ms, and 68 at the 99.9th. The audio waited for those wherever the runtime makes it: the collector's stops took up to 123 ms, and its workers held a relay's goroutine for 289.

| Change | What it gained by itself |
|---|---|
| The lab's audio has raised threads of its own, and the lines between sites have no ordinary one. | At 85% busy the lab ran 98 ms late, twice, where it had run 188 to 912. It does not help the servers: see below. The lines were not measured apart. |
| A server raises all its threads while it collects. | Against the row above, the worst gap beside busy loops fell from 338, 372 and 681 to 216, 214 and 197. |
| A goroutine that has moved raises its new thread before it asks for that thread's time, which is where it was being preempted. | One stall of 89 ms in a trace. Not measured apart. |

For those figures 2 servers with 900 calls shared 6 cores with eight ordinary busy loops, and the builds ran alternately.

| Build | Worst gap in the drain | Packets lost in gaps | The lab ran late by |
|---|---|---|---|
| Neither change | 138, 145 | 224, 76 | 85, 38 |
| The lab raised | 338, 372, 681 | 8,950, 140, 15,607 | 15, 12, 88 |
| The collector too | 216, 214, 197 | 2,573, 166, 559 | 16, 62, 27 |

**So in this test the two together are no better than neither.** A raised lab takes its time from the servers' ordinary threads, and the collector's change wins most of that back. We kept both, because a late lab voids every run on a full machine, and is credited for its own lateness.

At full size, with these and the first three fixes below, the drain had a median of 54, a p99 of 98 and a worst gap of 196. The build just before them had 116, 366 and 861. Each is one run.
A later build had 187, 659 and 843 while the host withheld 3.5% of the time. It also had the regression that is described below.

### The bugs among the stalls

Each has a test that fails without its fix.

| Seen | Cause | Change | What it gained by itself |
|---|---|---|---|
| One-way silences of 1 to 4 s, always about 1.5 s after an answer | A caller that gives no sign is muted at the third copy of its 200. Its ACK was waiting behind slow saves, and so was the unmuting. | It is not muted while events from that time wait. A sign opens its anchor before the save. | They were the worst gaps of three overloaded runs. We take the 3,185 ms at full size for one, though that was not traced. |
| Stale packets with no move near | A stream that changed lanes was delivered by two threads, one of which stalled before it sent. | A stream waits for the thread that holds its last packet. | Shown only in a test |
| Stale packets in a move | Only the last holder dropped a backlog. | The heir does too. | Shown only in a test |
| Gaps of 220 to 680 ms for phones behind NAT, ending just as the overlap did | Both holders had the same orders, so the last had a permit. But only one of them had had a packet from the phone. | The last holder offers what it cannot send, and the heir hands back what it cannot. The heir gives no permit once it has found the end elsewhere. | Shown only in tests |
| Doubts of 1.6 to 3 s on calls that ended as their address moved | The last holder kept its last hearing to itself, and the heir never heard the end. | The last holder reports as of its release. | 5, 1 and 2 doubts in about 2,700 records became 0, 1 and 0. |
| The same, when the BYE waited for over a second | No one anchor had seen the stop. | The two holders are one witness. A silent end's BYE that waited up to 1.65 s is billed in between. | Shown only in tests |
| A bill 1.4 s short, of a call that ended just before its owner was lost | The other end was pausing and ignored OPTIONS, so its 200 to our BYE was its only sign. | It is asked by INFO. | Shown only in a test. Bills 3.3 and 3.8 s short at full size fit it, but were not traced. |
| Gaps of 260 to 340 ms at carriers, some seconds after a move | The heir did not know that they suppress silence, and moved them to find out whether it was cut off. | The call stores that. | Such moves after the first 22 s of a run: 108, and then 1 and 7 |

### What failed, and our wrong guesses

- We blamed the kernel's page faults and the host first. The profile had no stretch in the kernel of over 35 ms.
- We meant to pace a site's addresses. The table above made that needless, and it would slow every drain on real machines for the sake of one crowded lab.
- **A re-INVITE for the end that ignores OPTIONS** mended the bill, but also reached three phones that a takeover must leave alone, and delayed each such BYE by 0.3 s. INFO does neither.
- **The last holder's report was first an ordinary one.** It came after the heir's, and put back the old SRTP sender and source. By our reading that cost two saves and counted two SSRCs for each such end and move. It is now marked as parting.
- Prompting every adopted connection with ICMP would gain about 0.2 s of a BYE's wait. It was not built, since an idle socket keeps the error until its next ACK.
- Runs at 85% busy cannot compare two builds. The same build had medians of 92 and 188. Lighter load beside eight busy loops is steadier, but not much.

## What is left

**A busy host still decides the verdict.** With a third of the processor time withheld, the drain's median was 346. Only a process of its own would free the audio from the runtime's stops.

An heir that has not yet timed a stream cannot tell that its first packets are late. Four were 213 ms old in one saturated run, after both holders had stalled.

A carrier that takes audio only from its anchor loses 260 to 460 ms when a silence of its own is taken for a cut. That still happens before a server has seen the trunk pause once.

**Connections still break before they make.** From the last marks until the heir's first backup is named, they stand still for 410 to 650 ms between two sites, and for about 830 among three:

| Part | Two sites | Three |
|---|---|---|
| Last marks, and the standbys' end | 150 to 290 | 110 to 260 |
| The write, until the heir sees it | 95 to 160 | 125 to 160 |
| Fetching the marks | 20 to 100 | 240 to 310 |
| Adopting them, which is processor time | 40 to 400 | 15 to 25, with few phones |
| The first backup and its write | 55 to 130 | 200 to 330 |

With 750 to 1,300 connections on an address and only far backups, the heir alone took 600 to 1,050 ms. A caller with early media whose 200 waited that out was billed up to 1.3 s too long.

A phone's TCP then repeats its INVITE after about 250 or 750 ms, so a few new calls in each site's drain take just over 1 s to ring. None was refused.
The next steps would be an heir that is a backup beforehand, with links to its own backups open, and last marks that say that all replicas are alike, so that it need ask no other.

An heir does not yet open anchors from a copy. It has each owner's order, and the last holder covers the wait.
The simulation's relay has no overlap, so the last holder's part is checked by the relay's stepped tests and by `model/moves.pml`.

In the copy of `harborline-browsers`, one browser had not ended its first handshake when its call ended, 2 s after the answer. Neither its address nor its owner was moving. That was seen once and not traced.
