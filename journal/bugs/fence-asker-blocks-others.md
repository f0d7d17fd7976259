# An idle server's request to be replaced blocked every other

**Found by.** A model that tested the leases, the fences and the moving of addresses, and had written none of it, found it with `test/repro/fence-asker-blocks-others`.

**How it showed.** One server with the ledger's port blocked was replaced and rejoined. After that no other server was ever replaced for a hung write.

**Cause.** Each new incarnation asked again, though it held nothing. Several servers that ask are taken for a congested store, so none was reported.

**Fix.** A server asks only if it has work or could be given some. The incarnation after one that asked joins as unfit, and stays so until the store takes its heartbeat, so not even a fixed address goes back to it.

**Test.** `TestOnlyAServerThatHasOrCouldGetWorkAsksToBeReplaced`. In the script the second server was replaced after 25 s, which is the rest of the 30 s that follow another node's request.

**Cost.** None.
