# A carrier that waited for its turn was taken to be cut off

**Fixed.**

**Who found it.** A model that counted each end's re-INVITEs in a small `sites-fixed`.

**How it showed.** After a site's loss, 3 to 9% of the carriers' ends in calls with audio got a second re-INVITE. It moved a call that had just got its audio back to yet another server.

**Cause.** The new anchor expected audio as soon as it was open, although its end had not been told of it. After 2 s in line that silence looked like a cut between the server and the carrier, which is tested by moving the call.
The end was then heard at the other server, which can also keep the trunk's new calls off the first for a minute.

**Fix.** An anchor awaits a carrier only once that has accepted it. Up to 2% [are still moved twice](../reinvites-of-a-site.md#what-each-change-gained-by-itself), for a reason that was not traced.

**Test.** `TestACarrierIsNotAwaitedAtAnAnchorOfWhichItHasNotBeenTold`.
