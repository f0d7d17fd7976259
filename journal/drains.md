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

## What is left

**Connections still break before they make.** From the last marks until the heir's first backup is named, they stand still for 410 to 650 ms between two sites, and for about 830 among three:

| Part | Two sites | Three |
|---|---|---|
| Last marks, and the standbys' end | 150 to 290 | 110 to 260 |
| The write, until the heir sees it | 95 to 160 | 125 to 160 |
| Fetching the marks | 20 to 100 | 240 to 310 |
| Adopting them, which is processor time | 40 to 400 | 15 to 25, with few phones |
| The first backup and its write | 55 to 130 | 200 to 330 |

A phone's TCP then repeats its INVITE after about 250 or 750 ms, so a few new calls in each site's drain take just over 1 s to ring. None was refused.
The next steps would be an heir that is a backup beforehand, with links to its own backups open, and last marks that say that all replicas are alike, so that it need ask no other.

An heir does not yet open anchors from a copy. It has each owner's order, and the last holder covers the wait.
The simulation's relay has no overlap, so the last holder's part is checked by the relay's stepped tests and by `model/moves.pml`.

In the copy of `harborline-browsers`, one browser had not ended its first handshake when its call ended, 2 s after the answer. Neither its address nor its owner was moving. That was seen once and not traced.
