# After a long outage, an outside number was dialled for a caller that had hung up

**Fixed.**

**Who found it.** A model that tried to break the latest fixes, and had written none of them.

**How it showed.** baresip hung up early in an outage of 40 s. Its call was then forwarded to a carrier, and billed for 5 s.

**Cause.** The caller is asked by OPTIONS whether it still waits, and baresip and linphone accept that without a dialog.

**Fix.** A call that has rung through such an outage gets 503 when it would go on to a carrier. Emergency calls still go on.

**Test.** `TestNoOutsideNumberIsDialledForACallThatRangThroughALongOutage`. [The script](../../test/repro/calls-forward-dialled-for-gone-caller) has the steps.

**Cost.** A caller that does still wait loses that forward. Phones may still be rung for one that has gone. The doubt is not stored, so a further takeover forgets it.
