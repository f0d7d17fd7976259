# A re-INVITE that nobody can answer

## Problem

With fixed addresses, an end's re-INVITE may be on its way to the address that died. Its transaction repeats to that address for 32 s. Meanwhile the end refuses every re-INVITE of ours with 491,
and then it hangs up. At one refresh in ten call-minutes that lost a call in two of four full-size runs.

## Options

| | |
|---|---|
| Answer the request blindly | A response needs the request's branch, which only the dead server got. |
| UPDATE | An offer in it gets 491 too (RFC 3311), and baresip answers 501. |
| Send audio from the new anchor meanwhile | Already done. An end that follows any source may hear it, but still hangs up at 32 s. |
| **INVITE with `Replaces` (RFC 3891)** | Chosen. The new dialog has no pending transaction, and the old one's timeout harms nothing. |

The leg stays the same and only its dialog changes, so anchors, limits and the record need nothing. An attempt that is given up becomes a clearing leg, which the usual code cancels.

## What a real phone did

The first version passed the simulation and failed with linphone 5.1, which answered 486: it refuses a call from a party with whom it already has one, `Replaces` or not. With our address as the host of
From, it accepts at once and without ringing. The lab's phones, which had listed `replaces` without honouring it, now do both things as linphone does. No desk phone or carrier was tried.

A lab run with 30 refreshes a call-minute then lost 1 call of 159. I had left out ends with an unacknowledged 200, expecting its next copy to cure the 491. But the ACK had gone to the dead address too.

## Ends without Replaces

I put baresip 1.0 in that state against a script, and tried each means once.

| Sent | baresip |
|---|---|
| 200 to its re-INVITE, with a guessed CSeq and another branch | Ignores it. |
| UPDATE | 501. |
| INVITE with `Replaces`, or with `Answer-Mode` and `answer-after=0` | Rings, as a second call. |
| **REFER to a URI of ours** | 202, and calls that URI at once, without its user. The new call outlives the old one's timeout. |
| The same, with an outbound proxy at the dead address | Calls through the dead proxy, and loses both. |

So such an end is transferred to its own leg. The URI names the leg and holds a secret, and the INVITE is answered like a re-INVITE. The lab's phones have a quirk that does as baresip does.
With it on every phone, 300 calls and 30 refreshes a call-minute, 816a05c lost a call and left others silent for over 6 s. a928205 lost none, and its worst silence was 582 ms. Each ran once.

The seeds found three mistakes in my first version. The old dialog's BYE overtook the new one's 200. A re-INVITE did too, and its 481 ended the call. And one 491 that had merely crossed our 200 to a hold
made a phone call back, which took it off hold; it now takes two, or four while a 200 is unacknowledged.
A later seed did the same with two, of which the second was held up until the hold was complete. The ACK of an end's own re-INVITE now starts the count again.

## A REFER to the dead address

That end accepts our re-INVITE, so nothing tells it from any other until its next request, whose CSeq has a gap. That request is the BYE. Replacing every dialog of a lost address would save it,
but would split every carrier's call in two and put a new call on every phone, for one in some thousands. I left it. baresip keeps its call when a REFER times out; the lab's phones hang up, as RFC 3261 allows.

## A phone that never leaves its proxy

That covered a request already on its way. A phone that sends everything to its outbound proxy sends its *later* re-INVITEs to the dead address too, and we heard of none. The one-machine scenario ended before such a request timed out.
`separate-machines` keeps its server dead for 80 s, and a small copy of it lost 1 of 144 calls so.

| | |
|---|---|
| Recognise such phones and treat only them | Nothing tells. With one address for each server, Contact and proxy are the same until the fault. |
| The OPTIONS that already watch for a lost BYE | They get 200 whatever is pending. |
| Give every such phone a new dialog at once | Its requests still go to the proxy. |
| **A re-INVITE every 24 s, and `Replaces` on its 491** | Chosen. It stops at the phone's first request that arrives, or when the address is back. |

The price is some 40 re-INVITEs a second after the loss of 1,000 phones' ends, falling as their calls end, most of them to phones that did not need it.

## Two re-INVITEs that cross

`TestTransfer/attended` failed 11 times on a machine with a load of 280, 10 of them waiting for linphone to hold. Its log showed why: the hold crossed the takeover's re-INVITE, each got 491, and linphone went back to
talking without trying again. A user would believe that the call was held. In the lab, the same crossing kept a carrier from its new anchor for 1.9 s.

The end's re-INVITE now gets 100, and its answer once the end has refused ours. No two offers are open at once, so RFC 3264 holds, though RFC 3261 §14.2 asks for 491. Two servers that both did this would wait for
each other, so after 2 s it gets the 491.

After that change the two attended cases passed more than 100 runs and failed 5, none waiting for a hold. One killed a member before another had its vote back, a fault of the test. In the other four the cluster itself
did not come up or recover within 30 s, while running at idle priority on overloaded cores; its leases kept lapsing.

A harsh seed later showed an end's last copy, half a second before its timeout, waiting for a 491 that was lost. Our re-INVITE is now repeated as soon as the two cross.

## A flow that is only a guess

When a phone's fixed address died and its call knew no second flow, we sent from another address and never looked again. Behind NAT that is silence for good, even once the phone has registered elsewhere:
the audit had 19 such calls in 5 minutes (A49). Such a flow is now marked, and the phone is looked up as if it had lost a connection, until it answers.
