# A phone's second flow was not tried while the first was silently broken

**Found by** a model that tested the phones' side of the server and had written none of it.

**How it showed.** One of a phone's two TCP flows lost everything. The phone got no BYE and did not ring in 34 s. After [another fix](phones-reconnected-phone-loses-held-call.md) the script passed, but only because any stalled connection was then reset after 30 s. On UDP the second flow was never tried.

**Cause.** A call left a flow only when that failed or was no longer registered. The transport did not know that the phone had another.

**Fix.** A call's packet says whether the call has a spare flow. A connection that leaves such a packet unacknowledged is reset after 10 s, which is also the time that RFC 5626 §4.4.1 gives a phone for its side. On UDP a call takes the device's next flow after three unanswered copies, which is 3.5 s, and goes round the flows until the request times out.

**Test.** `TestSecondFlowIsTriedWhenTheFirstFallsSilent` and `TestAStalledConnectionFailsSoonIfItsPacketHasAnotherWay`. The script is `test/repro/phones-second-flow-never-tried`.

**Cost.** The first call after a connection breaks rang up to 11 s late, which [is now 4 s](phones-second-flow-loses-to-voicemail.md). On UDP each call rings 3.5 s late until the broken flow's binding expires.

**Rejected.** A call could move on without the reset. The stalled connection might then recover and deliver an INVITE whose call is over.

## The limit of 30 s and promise S10

S10 says that a connection which is stalled for 10 s is reset. It sums up two rows of the released manual: the rest of a message, and a peer that does not read. Both still have 10 s.
For a peer that acknowledges nothing the release had no limit of its own: the kernel's applied, which is about 15 minutes with bytes waiting. A phone's only connection now has 30 s for that. A reset after 10 s would gain nothing,
since there is no other way to the phone, and would cost some phones minutes of reach (B7) for a short fault of their network.
