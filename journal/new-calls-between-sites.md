# New calls between sites

Two sites are R = 70 ms apart, and a tie-breaker is Q = 50 ms from both. Two targets were missed: a median of 200 ms from dialling to ringing, and new calls within 1 s of a site's loss.

The small runs here are `sites-quarter` cut to 4 servers, 3,000 phones and 150 short calls, on 4 cores of a machine with a load of about 100. Each was run once.

## From dialling to ringing

| Step | In the leader's site | In the other | Which calls | Needed? |
|---|---|---|---|---|
| The challenge waits for a far backup of the connection | R | R | From phones on TCP or TLS | [Yes](far-backups.md#what-a-far-backup-adds-to-a-calls-set-up) |
| The look-up of the callee | Q | R + Q | To phones | **No longer** |
| A carrier's call goes to its phone's server | R/2 | R/2 | Half of those | Yes |
| The callee's anchor is asked for | R | R | Between phones in different sites | No, but it stays |
| The first save | Q | R + Q | All | Yes |
| The order to send the INVITE | R/2 | R/2 | If the callee's address is in the other site | Yes |
| That INVITE waits for a far backup | R | R | To phones on TCP or TLS | Yes |

| Design | Would save | Verdict |
|---|---|---|
| Trust the nearest member's copy | The look-up | A phone that had just registered might not ring, and one that had just left might. |
| Read there, and check with a linearizable read beside the first save | The look-up | If the two differ, the call is stored already, and an heir would ring the old contact. |
| **Read there, and make the first save depend on the phone's serial** | The look-up | Chosen. A stale copy stores nothing, so the call can begin again. That costs a save and a look-up, for a phone that registered in the last 150 ms or so. |
| The server itself asks a majority for their terms, beside its read at the leader | Q, in the other site only | Too little. Not built. |
| The leader answers under a lease | Q | Followers would have to wait about 50 ms longer before they vote. Not built. |
| A far follower commits once its own site has the entry, and answers the server | Q of each write from the other site | Every read must then wait for entries that the leader does not yet know to be committed. Not built. |
| Owners keep spare ports of far addresses | R, for one call in seven | Those calls are far above the median either way. Not built. |

The read at the leader is still sent, and the first answer counts. So a dead or slow member near by costs nothing and needs no time-out.

| Median before the first fault, ms | Before | After |
|---|---|---|
| A carrier to a phone on UDP; on TLS | 129; 211 | 101; 193 |
| Between phones on UDP; on TLS | 267; 440 | 164; 317 |
| A carrier to a ring group | 321 | 212 |
| A phone on TLS to a carrier, which has no look-up | 202 | 234 |
| All calls of the run | 199 | 173 |

The fourth row shows how noisy single runs on that machine are.

**What went wrong.** The first version began a call again from its INVITE, and panicked for one that the API had placed, which has none. A second reader found that.
The new order of events also showed a short bill in [a seed with a room](bugs/wrong-bills-in-rare-seeds.md#the-last-five-seeds).

## New calls after a loss

The lab's figure had been 0.2 to 30 s. It is the start of the last call that was refused or took over 1 s to ring, from the fault until well after its repair. We listed those calls in kept runs, and found four kinds.

| Calls that began | Cause |
|---|---|
| Within 0.2 s of the loss | The takeover itself. They rang after 1.1 to 1.2 s. This is what the target is about. |
| 5 to 9 s after it | The lab then dials 500 phones in half a second, to see whether they ring. On 4 cores that queues the other calls for up to 3 s. |
| 15 to 30 s after it | The returned site's addresses go home, and the connections of each stand still meanwhile. A call from or to one of them took up to 1.2 s to ring. |
| At any time, in one run | [A bug](bugs/sites-backup-named-before-it-is-whole.md) had lost their phones' connections. |

Connections stand still from the holder's last mark until the store names the heir's first backup. From the heir's taking the address, that was 575 to 630 ms in the site without the leader. Two waits in it were needless.

- The heir read the roster at the leader, though any member that has the revision may answer. It now asks the nearest.
- It waited for 64 marks from each far backup, only to compare their numbers. A new connection takes two or three round trips over those. The first batch is now empty.

They were changed together. An adoption after a server's loss then took 275 to 469 ms, where it had taken 426 to 462, and the wait after a move home 305 to 464 ms. The fix of that bug has since put a round trip back.
What is left is three round trips to the far backups, two of them for a new connection, one or more to fill the first backup, and a write. Spare connections between all servers would save two. They were not built, since a large cluster would keep thousands.

## At a quarter of the target's size

`sites-quarter` has failed all of its four runs with these changes. In three the lab ran 219 to 752 ms late, and no call was lost. Their medians to ringing were 166, 173 and 180 ms, and the last slow call began 1.5 to 2.0 s after the site's loss, which misses 1 s.
The survivors had listed the lost calls only after 1.0 s. In the fourth the host took the cores away and the lab ran 11 s late. It lost 191 calls, which was not traced. Only the logs of seed 18461 were read.

| What failed there | What the logs show |
|---|---|
| Silences of 607 to 1,026 ms at the site's loss, against a 99th percentile of 243; gaps of up to 546 ms in the drain | Each was the first audio of a call that had just been answered, mostly from one carrier. Such calls begin 160 to 240 ms late without any fault. We take them for late offers, whose answer comes in the ACK and is saved before the audio starts. |
| A silence of 992 ms at the server's loss | The lab ran over 500 ms late in the same seconds. Not traced. |
| 13 stale packets | Eleven came within 62 ms, while their address moved just after a stall of the whole machine. Most were under 200 ms old, so a packet from 200 ms later can have overtaken them only if the sender was late too. Not proved. |
| A needless doubt of 1.5 s in a bill | The caller's 200 waited 1.2 s while its address went home. The heir took 750 ms to name a backup there. Two other runs had one such bill each. |

In a drain such an ACK also waited for the call's offer and its claim. A call that expects an answer in an ACK is now handed over only after it, or after 300 ms and three round trips.
In the simulation its audio began up to 560 ms after the 200 before, and within 280 ms now. The lab has not measured that at this size.
The save itself remains, and is more than the drain's target of 100 ms. Starting the audio before it would break the rule that nothing leaves before the store has it, and was not tried.

## The silence at one server's loss

One run had 639 ms and the move, against a target of 300. In the first twelve losses of a server or a site, the report came 19 to 47 ms after the length of the victim's lease, and the worst silence was at most 80 ms more and the move.
So there is no round trip left to remove, and it is mostly the lease that varies. That was 147 to 211 ms in those runs, and 640 in the bad one, whose machine had just stalled. A lease that did not follow stalls [would have healthy servers replaced](lease-length.md), so it stays.
Of [the nine losses of a server](sites.md#every-layout-on-three-seeds), one was over the target, with 362 ms and a lease of 253. One loss of a site took 458 ms with a lease of 176, and was not traced.
