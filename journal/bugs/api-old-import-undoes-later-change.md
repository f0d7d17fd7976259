# A copy of an import was applied after a later change

**Found by** a model that tested the API and had written none of the code.

**How it showed.** An import that has returned is applied once more by a node that was cut off, and undoes changes that were confirmed after it.

**Cause.** provision/apply.go, Apply takes a lost race as a reason to apply the change to the newer version, for up to 10 minutes. The request has no id by which A could see that B has applied it, and the client's FIN is lost with the link.

**Fix.** Each command gives its change an `Idempotency-Key`. The write that decides the change also leaves a receipt under that key, on condition that there is none, so a later copy only repeats the outcome. A refusal, and a change that changed nothing, leave one too.

**Test.** `TestACopyThatWasGivenUpNeverUndoesALaterChange`, `TestARequestThatChangedNothingStaysDecided` and `TestACopyOfAChangeIsNotCarriedOutAtAnotherNode`. The script is `test/repro/api-old-import-undoes-later-change`.

**Cost and what failed.** Each change costs one more read and two small keys, which are kept for 24 hours.
