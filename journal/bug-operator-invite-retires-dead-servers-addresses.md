# An invited machine deleted a dead server's addresses

**Found by** a model that tested the store and the operator's tools and had written none of them.

**How it showed.** A server died, and the operator did as the runbook says: `members remove s2`, then `invite` with a new IP address and a new service address. `invite` called the machine s2.
About 10 s after it had started, the dead server's address was deleted from the cluster, and none of the phones that used it could call or be called.

**Cause.** `invite` takes the names in use from `status`, which leaves a removed server out. The addresses whose home is that name go to the new server, which does not list them and so retires them.

It is open.

**Test.** `test/repro/operator-invite-retires-dead-servers-addresses`.
