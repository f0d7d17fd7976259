# A transfer can be made after its phone has given it up

**Open.**

**Found by** a model that tried real phones against [the fix for late transfers](late-transfers.md), and had not written it.

**How it shows.** A phone's server dies with the 202 for its REFER, and the outage lasts over 32 s. The phone reports that the transfer has failed. When the cluster is back, it makes the transfer.

**Cause.** The cluster asks the phone by a NOTIFY, and withdraws the transfer if that gets 481. baresip answers so. linphone answers 200, just as a phone does that had its 202, and a phone that asked for no NOTIFY gets none.

**What was tried.** Failing every transfer that is in doubt also fails those whose phones had their 202. [The numbers](late-transfers.md) are recorded.

**Test.** `TestNoTransferIsMadeLateForAPhoneThatAcceptsAnyNotify`, with `-tags open`.
