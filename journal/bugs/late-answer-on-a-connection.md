# A caller was transferred to a phone that had given up its answer, and was cut off

**Found by** a model that traced harsh seed 20007674 of the simulation.

**How it showed.** The target answered on TCP as an outage of 40 s began, and hung up for want of an ACK. Afterwards its 200 made the transfer, and its BYE ended the call.

**Cause.** An answer that is over 32 s old is refused, but one that waits in its connection has no date.

**Fix.** Such a target gets a re-INVITE, and the transfer waits for the response.

**Test.** `TestTargetWhoseAnswerLayInItsConnectionIsAskedBeforeTheTransferIsMade`.

**Cost.** One round trip.

**What failed.** Dating the answer from the start of the outage failed the transfer of a target that had answered late in it, as harsh seed 91 showed.
