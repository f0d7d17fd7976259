# The re-INVITEs of a lost site

## Problem

With fixed addresses, 20,000 ends are silent after a site's loss until a re-INVITE has moved them. At full size the last came after 10.8 s, although the claims were done at 2 s and the busiest carrier needed 2.5 s.
With floating ones, 99 calls in 100 had their audio after 264 ms, and the last after 1 to 1.5 s.

## Method

Each end's requests, paths and gaps were laid beside the loss, and the last ones read one by one: in two runs on 250 cores ([the tables](where-the-time-goes.md)), and in `sites-fixed` shrunk to five cores.
That copy has 8 servers, 3 members, 900 calls and a rate of 30 a second, so the busiest carrier needs three seconds' turns, as at full size. Which site it loses varies from run to run, and so does the time of the claims.
So its times count from the median phone on UDP, which waits for nothing but its claim. With 2,100 calls the five cores were full, and the runs said nothing.

## Why the last were last

| Ends | Cause | What was done |
|---|---|---|
| Phones on TLS, 1.3 s after those on UDP | The stored call did not list the second flow's address, so the heir saved before it wrote there. It also asked that flow's server for the anchor. | Neither is done now. |
| A carrier that challenges | Two turns, two round trips and two waits for a full loop | The re-INVITE answers the last challenge ahead. |
| Any carrier's ends without audio | Ends that had audio took turns first, on the same server and on others. | Lines by urgency, across the cluster |
| Carriers' ends that were moved again | Their wait was [taken for a cut](bugs/waiting-carrier-is-taken-for-cut.md), and so is a call without audio. | The first is fixed. |
| One heir's, up to 9 s | It was [out of files](bugs/full-heir-keeps-its-calls-silent.md). | Fixed |
| Three lost calls | [A REFER to the dead address](bugs/refer-to-a-lost-address-ends-the-call.md) | Fixed |
| 14 callees that had just answered | [A timer that a stall restarted](bugs/stall-leaves-an-answered-callee-waiting.md) | Fixed |
| 3% of ends, by 300 to 900 ms | They answer slowly. | Nothing. Their re-INVITE is on time. |
| About 1.5% of phones, by a save and a round trip | Their own re-INVITE went to the dead address, so ours gets 491 and [a new dialog](stranded-reinvites.md) follows. | Left. Without the save an heir could not find that dialog. |
| One in 1,000 on UDP, by 500 ms | A lost packet | Left. Earlier copies would add work just when servers are late. |

No record was missing in either large run. The lab does tell the cluster each carrier's rate. Its carriers count challenged requests and repeats against it, and their 503 costs 1 to 1.5 s and another turn.
A phone on UDP that has sent no request gets a second re-INVITE after 24 s, [on purpose](stranded-reinvites.md#a-phone-that-never-leaves-its-proxy).

New calls had no cause of their own. In the first large run most of the slow ones that we read had a leg at the server with the busiest trunk, which was also the fullest heir. In the small runs 1 of about 1,000 took over 1 s.

## Turns

A turn used to be a time, booked when the call was claimed. Every 300 ms a server went through all its calls to swap and borrow such times. A server that was late sent one second's re-INVITEs together with the next one's.

| Option | Verdict |
|---|---|
| Keep the bookings, and swap more often | It cannot help a late server, and an ended call keeps its turn. |
| One line for each carrier, at one server | It gives the exact order. But that server may be the lost one, two views could have two of them, and an older release would need its own scheme beside it. Not built. |
| Hold the finished messages back | Their timers would run meanwhile. Not built. |
| A token bucket, as the lab's carriers have | The last end would come up to 1 s sooner. But it sends twice the rate in the first second, which a carrier that counts by the second refuses. Not built. |
| **Lines at each server, and turns that are taken as the re-INVITE is made** | Chosen |

Ends without audio go first, then those whose address is gone or leaving, and then the rest. A server that has ends without audio says so when it asks for turns, and the others hold theirs back for 300 ms.
A turn rests until 1 s after the carrier's first response, since nothing else shows when the carrier counted it. That costs a round trip a second, and a carrier that is slow to send even 100 Trying gets less than its rate.

On the virtual clock, 200 seeds with rates of 3 to 102 and any split among three servers finish within 1.2 times the ends over the rate. With calls and packets each up to 400 ms late, no second has more than the rate.

## What each change gained by itself

The builds ran in turn, with the seeds 11 to 13. No run had a false takeover, a lost call or a 503.

| Change | Figure | Without | With |
|---|---|---|---|
| No save before the second flow | The median phone on TLS, ms after that on UDP | 141, 184, 129 | 55, 35, 40 |
| The anchor at the owner | The same | 21, 126, 62 | 55, 35, 40 |
| Lines | The last re-INVITE of the carrier with the most, over its ends over its rate | 1.13, 1.11, 1.03 | 1.08, 1.65, 0.89 |

**The lines gain nothing on a calm machine.** The run with 1.65 had a carrier that challenges, and that build did not answer ahead. They are kept for late servers and for the order, which only the tests show.
**Nor is a gain of the local anchor established.** It is kept because at full size the one hop that is left, to the second flow's server, took 270 ms, and the allocation was two more.

The next runs had 1,020 calls in two processes of endpoints, a rate of 25, only carriers that challenge, and the seeds 21 to 23. None had a false takeover or a 503. The first with every change is void, since its warm-up fell short and the lab ran 506 ms late.

| | No answer ahead | Only the trunk's challenge | The dialog's too |
|---|---|---|---|
| Heirs' re-INVITEs that needed one turn | None | 38, 35, 41% | 75, 56, 66% |
| A carrier's silent end on average, ms after the median phone | 1,364; 1,135; 1,296 | 921; 999; 794 | 815; 468; 719 |
| The last such end | 7,003; 4,897; 6,273 | 6,634; 4,657; 3,953 | 4,865; 2,398; 5,577 |
| Saved calls lost | 6, 0, 1 | 0, 0, 0 | 0, 0, 0 |

| Carriers' ends that were moved twice within 11 s | Awaited while in line | Awaited once told |
|---|---|---|
| In calls with audio | 7 of 169; 9 of 283; 14 of 161 | 5 of 276; 1 of 165; 0 of 286 |
| In the lab's calls without audio | 128 of 373; 90 of 305; 143 of 379 | 87 of 316; 87 of 369; 79 of 295 |

So **an end still gets more than one re-INVITE if it stays silent at its new anchor**, where it is tried at another server like any muted carrier. The fallback from a full server, the new dialog after a lost REFER, and the holding back of ends with audio have only their tests.

## Calls that are being answered

The tail with floating addresses is every call that was answered or resumed in about the last 60 ms. Its ends had been told, and the copy of its anchors was still between the sites. It waits for the list of the lost server's calls.
If the caller's ACK had the answer to a late offer, it waits for the claim. A small `sites-quarter` with 70 answers a second and a late offer in one call of five has up to three such calls in a loss.

| Option | Verdict |
|---|---|
| Copy the anchors as the save begins | A standby could then relay a call that was never stored as answered, and use an SRTP key that no save has. Not built. |
| Hold the 200 until the standby has the copy | Each answer is 35 to 70 ms later, and the same callers wait for their 200 in place of their audio. Not built. |
| **A quicker list** | It came from [the ledger](ledger-window.md). The worst gaps of three runs were 741, 625 and 440 ms while lists came 250 to 350 ms after the servers were quiet, and those of two were 393 and 263 once they did not. |
| **The last saved calls first, and no pacing for one that lacks an answer** | Built, **with no gain shown** at this size, where an heir has 50 calls and not 700. With a late offer in three calls of five, the worst gaps were 823, 1,168 and 822 ms without it and 1,003, 267 and 942 with it. No run had a false takeover. |

## Wrong guesses

- **That callers had no second flow.** Nearly all TLS ends that had to move were callers, probably because callees are rung on their newest flow, and the surviving site registered last.
- **That one challenge serves a whole trunk.** It did in the small runs, where one process plays the carrier. At full size 18 do, each with its own nonce, and 1 re-INVITE in 18 passed. A dialog's own challenge is now stored, and the trunk's is the fallback.
- **That the carriers' rate was the limit.** In both large runs the busiest carriers got about half of it in their first seconds. Their ends waited for claims and for full loops.

## What stands in the way

| Obstacle | Measurement |
|---|---|
| With floating addresses, a late offer whose ACK was lost waits for its claim. | In those six runs the lists came after 350 to 480 ms, the last claims after 750 to 990, and the worst gaps mostly followed the claims. Why the claims took so long was not traced. |
| Every message of a trunk passes one server. | In the second large run a carrier's ends that still had audio drew 3,000 probes in 5 s through it, each of them challenged. |
| Starved heirs | In that run two lost 39 to 49% of their cores, and a challenge waited up to 3.3 s for its step. |
| A turn is taken before the anchor is there. | An heir whose allocations stall can still send a few seconds' worth together. That run had 32 refusals. |
| A lent turn does not wait for the response. | Its lender allows 150 ms. A borrower that is later pays from its own share, which may be too small. |
| An heir that is lost before its first save | Its own heir waits for every holder's word, and so for any cut link's verdict. |
