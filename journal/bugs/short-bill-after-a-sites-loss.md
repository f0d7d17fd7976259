# A bill is 1.2 s short after the loss of a far site

**Fixed.**

**Found by** the simulation, in one of 1,500 fresh seeds with three sites.

**How it showed.** The sites were 120 ms apart, the network was rough, and both calls made transfers. One site was lost. A leg that lasted 2.0 s was billed 756 ms, with no doubt.

**Cause.** The callee's first two 200s died with the site. The network then repeated its 180, 0.9 s late, and the heir took that to show that it had still been ringing.

**Fix.** A provisional response that comes within 1 s of a lapse counts as of 1 s earlier. See [the other rules](wrong-bills-in-rare-seeds.md).

**Test.** `TestCalleeMayHaveAnsweredAtAnyTimeSinceItLastRangIfAFaultCameBetween`.
