# A family without a BGP session held up a drain, and `status` overlooked it

**Fixed.**

**Who found it.** A model that read the code, and had written none of it.

**How it showed.** By reading. With `move_time`, a drain waited for ever to offer an address that no router had been told of. And `status` said that a site's loss would be survived although the other had no session for one family.

**Cause.** Both asked whether a server draws the address, and not whether it can serve it.

**Fix.** Both ask `CanServe`.

**Test.** `TestAnAddressThatNoServerCanAnnounceLeavesWithoutAnInvitation` and `TestStatusSaysWhyASitesLossWouldNotBeSurvived`.
