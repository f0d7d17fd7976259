# A redirection used another tenant's account

**How it showed.** A carrier's 302 named the host of a trunk that only another tenant's route had, and the call left on that tenant's account. No release had this bug.

**Cause.** A redirection could name any provisioned trunk.

**Fix.** A trunk that only other tenants' routes have is ignored. One on no route at all may still be named, since a routing server's carriers need no route. The general routes are read only to settle that case, since there can be 160,000 of them.

**Test.** `TestARedirectionIsFollowedOnlyToProvisionedTrunks`, and the script of this name.
