# An end with SRTP is silent while its call's claim waits

**Open.**

**Found by** a model that tested the fixes to connections and takeover and had written none of them.

**How it showed.** In a call's seventh takeover, one end had yet to acknowledge a digit. The other end, which had SRTP, heard nothing for 1.05 s. At 0d40c38 the gap was 0.14 s at most.

**Cause.** From its fourth SSRC an end's audio needs a grant from the call's owner, and the claim now [waits up to 1 s](bug-old-request-follows-the-claim.md).

**What was considered.** Claiming such a call at once would let its old owner's request follow the claim again, which breaks P3, while this silence is within P1. A new SSRC in place of the grant would use up the eight that baresip takes. A grant before the claim was not built.

**Test.** `test/repro/phones-srtp-silent-while-claim-waits`.
