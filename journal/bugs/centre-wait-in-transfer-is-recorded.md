# What a customer says while waiting in a transfer is recorded, if the transferor has not held the call first

**Fixed.**

**Who found it.** A model that tested the contact centre and had written none of it.

**How it showed.** All of that speech is in the file, and `gaps` has no `hold`.

**Cause.** internal/call/recorder.go recorder.reason knows only Session.Holding, and not a Transfer whose target rings.

**Fix.** A transfer that rings is a `hold` gap, whether or not the transferor holds.

**Test.** `TestTheWaitInATransferIsNotRecorded`. [The script](../../test/repro/centre-wait-in-transfer-is-recorded) has the steps.
