# A force takes the root back, and not the ledger

**Found by** a model that tested the store and had written none of it.

**How it showed.** A stale member was forced, and all nodes were started together. All came to vote and `status` was clean, but no phone could register.

**Cause.** Each log decided on the order by itself. The ledger waited for the root, the others meanwhile elected a leader of the ledger, and it withdrew its order. So the root's revisions went back, and the ledger, which holds some, had no fork to tell it so.

**Fix.** A root that obeys first leaves the ledger an order of its own, on disk. No majority of the ledger withdraws that one, and a ledger that already follows the others stops for it.

**Test.** `TestAForcedRootTakesItsLedgerAlong`. The script is `test/repro/store-force-takes-only-the-root`.

**Cost.** One more file in `store/` until the member votes.
