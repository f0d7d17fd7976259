# A lost owner's request reached a phone after its call had been claimed

**Found by** the lab, in `busy-programs` seed 138556 and `random-faults` seeds 137763 and 5101.

**How it showed.** Phones on TCP and TLS obeyed an OPTIONS of the old epoch some tens of milliseconds after the store had given their calls a new one. For a while the lab's judge excused that within 1 s of an adoption. That was a weaker check, and it is gone.

**Cause.** An address's heir sends what the marks say a phone may lack. The claim of the call came 40 ms after the list, whether or not the heir had got that far. A surviving holder could be late in the same way, when a mark waited for the lost server as its backup.

**What cannot be done.** The heir cannot drop the request, even a whole one of which the phone has nothing. Take two runs with the same confirmed mark. In one the holder dies before it writes. In the other it writes, and the segment is held up or lost on its way. No survivor can tell them apart.
In the second, other bytes at those offsets could be spliced with the first ones, and under TLS they would protect two texts with one record number. So the heir sends the same bytes or resets the connection, and a reset breaks P5.

**Fix.** The claim waits. A survivor asks the holder of each end's address which of its calls have nothing unacknowledged there (`takeover/delivery.go`). A holder answers once it refuses the lost owner's orders and has the address's marks. The question is repeated every 40 ms, and each round claims the calls that are clear.
A call whose audio needs a re-INVITE is claimed at once, as before.

**What is left.** The wait ends after 1 s, since the specification wants calls claimed within seconds and an end may be out of reach for any time. Such an end gets the request when the way is mended, ahead of the new owner's. That is [an open bug](old-request-reaches-an-end-late.md), and the judge counts it.

**Test.** `TestACallIsClaimedOnlyOnceItsEndsHaveTheLostOwnersMessages` on the virtual clock, and `TestAMessageIsUndeliveredUntilItsPeerHasItFromAnyHolder`. The simulation has no marks, and does not wait. With a wait of the full second patched in, 14,000 unseen seeds gave one failure, of a bill, which is the same without it.
`random-faults` seed 5101 was run with 35 faults on 3 cores, cut down to 5 servers and 1,000 phones, nine in ten of them on connections. Without the wait the strict judge counted 12 stale requests, and with it the run passed. That is one run each.

**Cost.** The wait [silenced an end with SRTP](phones-srtp-silent-while-claim-waits.md) and [darkened lamps](phones-lamp-dark-while-claim-waits.md). Both are mended. A call with an end on a connection can be claimed an adoption and a round trip later, and a hold or a hang-up in that time waits as long. A share is claimed in several writes. There are two new messages between servers.
A holder that runs c33e5c9 or cannot be reached gives no answer, so calls with an end there are claimed after 1 s.
