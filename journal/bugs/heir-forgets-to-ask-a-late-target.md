# An heir let a transfer fail whose target had answered

**Found by** a model that ran unseen seeds of the simulation, in harsh seed 31302216.

**How it showed.** A target on TCP answered just after a long outage, and the call's owner crashed. Ten seconds later the target got BYE, and the transfer failed with 503.

**Cause.** Such a transfer [waits for a re-INVITE](late-answer-on-a-connection.md) to its target. An heir drops the re-INVITEs that were due, and sends none to a phone that is local to it.

**Fix.** The heir keeps that one due.

**Test.** `TestSuchATargetIsAskedByAnHeirToWhichItIsLocal`.

**Cost.** One re-INVITE to a local phone, which its owner would have sent too.
