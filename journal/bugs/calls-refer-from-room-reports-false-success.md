# A customer was dropped when a transfer into a room failed after its phone was told of success

**Fixed.**

**Who found it.** A model that tested the contact centre and had written none of it.

**How it showed.** The phone cleared its held call 3 s later, and was not rung back.

**Cause.** The phone was taken to know of the failure after 2 s, though it had been told the opposite.

**Fix.** It is rung back whenever it hangs up while it holds the customer. It is still told 200, since the dialog that carries the result ends when the calls are joined.

**Test.** `TestAPhoneThatWasToldOfATransferIntoARoomIsRungBackIfThatFails`. [The script](../../test/repro/calls-refer-from-room-reports-false-success) has the steps.

**Cost.** One stored flag, from level 3 on.
