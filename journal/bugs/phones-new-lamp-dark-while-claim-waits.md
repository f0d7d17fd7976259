# A new lamp showed a busy phone as idle in a takeover

**Found by** a model that tested the latest fixes, and had written none of them.

**How it showed.** A phone at a healthy server began to watch another 0.4 s after that one's server had died, while the claim of its call waited for an end on TCP. The lamp was told that the phone was idle, and 0.7 s later that it was busy.

**Cause.** Only inherited subscriptions waited for a lost server's claims. For a tenant that a server began to watch, it asked only the live servers. It also gave a silent server 100 ms, which is less than a fence takes.

**Fix.** The first NOTIFY about a phone that seems idle waits while a fenced server that never showed the tenant's calls here is in the view, for 2 s at most. A silent server has 500 ms.

**Test.** `TestANewLampWaitsForALostServersCalls`, and `test/repro/phones-new-lamp-dark-while-claim-waits`.

**Cost.** In a takeover such a first NOTIFY comes up to 2.5 s later. No format changes.
