# A deleted tenant's namesake could pick up its ringing call

**Found by** a model that tested queues, recordings and rooms and had written none of the code.

**How it showed.** A tenant was deleted while one of its phones rang, and another was given its name. A phone of that one dialled `*8`, and got the caller. A parked call could not be taken so.

**Cause.** A pickup knew the ringing call's tenant only by its name.

**Fix.** A call that has outlived a tenant refuses pickups under that name. The picker gets 404 at once, since a new search would find the same call.

**Test.** `TestANamesakeCannotPickUpAFormerTenantsCall`. The script is `test/repro/centre-namesake-picks-up-call`.
