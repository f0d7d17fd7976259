# A tenant cannot edit a group that ends in voicemail

**Found by** a model that tested the operator's tools and had written none of them.

**How it showed.** The operator had put a SIP URI last in a ring group. The tenant's token got 403 when it took an earlier member out.

**Cause.** `onlyDialled` in `provision/directory/selfservice.go` compares members by their position.

**Fix.** Each of the operator's destinations may stay in its field, at any place in a list, and no more often than it was there.

**Test.** `test/repro/api-tenant-cannot-edit-group-with-voicemail`, and `TestATenantMayRearrangeAGroupThatHasTheOperatorsMember`, which failed before the fix.

**Cost.** None.
