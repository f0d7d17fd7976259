# A phone that had just registered on a new server was not rung

**Found by** a model that ran unseen seeds of the simulation, in harsh seed 22034384.

**How it showed.** With no fault, a ring group passed over a member on TCP that had registered 0.17 s before.

**Cause.** The call's owner had yet to hear of that server's address, and took it for one that was gone.

**Fix.** A phone that is registered only on unknown addresses is looked up once more, a second later.

**Test.** `TestPhoneOnAnAddressThatTheOwnerHasYetToLearnOfIsRung`.

**Cost.** A call to a phone whose address has been removed from the cluster waits that second.
