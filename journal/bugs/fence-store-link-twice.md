# A server's second request to be replaced waited for 30 s

**Found by.** A model that tested the leases, the fences and the moving of addresses, and had written none of it, found it with `test/repro/fence-store-link-twice`.

**How it showed.** A server whose way to the store failed a second time was replaced only after 26 s.

**Cause.** Requests were counted by incarnation, so the server's own last one counted as a second server that asks.

**Fix.** They are counted by node.

**Test.** `TestANodeThatAsksAgainIsNotTakenForASecondAsker`. In the script the server was replaced after 3.8 s.

**Cost.** None.
