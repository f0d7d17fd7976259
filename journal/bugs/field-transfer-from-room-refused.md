# A phone cannot bring anybody into a conference room by a transfer on its own call with the room

**Open.** Rank 3. No fix has been finished.

**Who found it.** A model that tested what users of other phone systems have reported and had written none of it.

**How it showed:** 403, also for a REFER without Replaces.

**Cause, as read in the code:** internal/call/transfer.go, transfers.begin refuses any call that has a script, so also one with a menu, a queue or the parking.

**Test.** [The script](../../test/repro/field-transfer-from-room-refused) has the steps, and is expected to fail.
