# A phone cannot bring anybody into a conference room by a transfer on its own call with the room

**Fixed.**

**Who found it.** A model that tested what users of other phone systems have reported and had written none of it.

**How it showed.** 403, also for a REFER without Replaces.

**Cause.** internal/call/transfer.go, transfers.begin refuses any call that has a script, so also one with a menu, a queue or the parking.

**Fix.** From level 3 such a call accepts a REFER with Replaces, and waits for the call that it names. That one then makes the transfer as if it had got the REFER. An ordinary transfer without a transferee was rejected, since a running script and its hunts take any transfer for their own.

**Test.** `TestAReferOnTheCallWithAQueueHandsItsPlaceOver`, `TestAReferOnTheCallWithARoomTakesNoOtherPhonesCall`, and a kind of call in the sweep of faults. [The script](../../test/repro/field-transfer-from-room-refused) has the steps.

**Cost.** The phone is told of success when the two calls are joined. If the room then cannot take the customer's codec, the customer is back on the phone's held call. A REFER without Replaces still gets 403, since a room does not dial out.
