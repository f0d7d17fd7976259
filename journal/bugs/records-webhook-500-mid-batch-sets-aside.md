# An outage that began within a batch set the rest aside

**Found by** a model that tested the receivers of records and had written none of it.

**How it showed.** The webhook took 20 of 200 records and then answered 500 for 5 s. The other 180 were set aside.

**Cause.** Records that were taken before the outage passed for proof that the receiver was taking others.

**Fix.** The fix of [another bug](api-webhook-outage-sets-records-aside.md) covers it.

**Test.** `TestAnOutageSetsNothingAsideWhateverWasTakenBeforeIt`. The script is `test/repro/records-webhook-500-mid-batch-sets-aside`.

**Cost.** None.
