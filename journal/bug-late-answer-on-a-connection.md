# A caller was transferred to a phone that had given up its answer, and was cut off

**Found by** a model that traced harsh seed 20007674 of the simulation.

**How it showed.** The target answered on TCP as an outage of 40 s began, and hung up for want of an ACK. Afterwards its 200 made the transfer, and its BYE ended the call.

**Cause.** An answer that is over 32 s old is refused, but one that waits in its connection has no date.

**Fix.** One that comes on a connection as an outage ends is dated from the start of that.

**Test.** `TestTransferIsNotMadeToATargetWhoseAnswerLayInItsConnection`.

**Cost.** A target that answered late in such an outage is cleared too, and the caller stays with the transferor.
