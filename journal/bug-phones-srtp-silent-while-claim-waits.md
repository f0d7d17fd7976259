# An end with SRTP is silent while its call's claim waits

**Found by** a model that tested the fixes to connections and takeover and had written none of them.

**How it showed.** In a call's seventh takeover, one end had yet to acknowledge a digit. The other end, which had SRTP, heard nothing for 1.05 s. At 0d40c38 the gap was 0.14 s at most.

**Cause.** From its fourth SSRC an end's audio needs a grant from the call's owner, and the claim now [waits up to 1 s](bug-old-request-follows-the-claim.md).

It is open.

**Test.** `test/repro/phones-srtp-silent-while-claim-waits`.
