# A Reason was lost between the ends

**Fixed.**

**How it showed.** A feature server cancelled a call with `Reason: SIP;cause=200`, and the phone listed it as missed. A carrier's `603 Network Blocked` reached the caller as `603 Decline` without its Reason, and was recorded as `busy`.

**Cause.** No Reason was ever read, and a refusal was judged by its status alone.

**Fix.** The Reason of the CANCEL, BYE or refusal that ends a call goes to the other ends, and is stored until it has been sent. Of several refusals, the caller gets the Reason of the one whose status it gets. A carrier's 608, and its 603 with that phrase or with `v=analytics1` in its Reason, are recorded as `refused`. Such a 603 keeps the phrase.

**Left as it was.** A plain 603 is the callee's own, and counts as busy. The record has the status but not the Reason's text, which is in the call's trace.

**Test.** Those of `internal/call/reasons_test.go`. The script is `test/repro/field-answered-elsewhere-shows-missed`.
