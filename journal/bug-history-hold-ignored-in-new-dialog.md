# A hold in a replaced dialog got no response

**Found by** a model that tested calls against the promises and had written none of the code.

**How it showed.** With fixed addresses, a phone that had held once was given a new dialog after a crash. Its first re-INVITE there was never answered.

**Cause.** `Replacement.changeDialog` keeps `Replies.Finished`, so a re-INVITE of the new dialog is taken for a copy of the one with the same CSeq in the old.

It is open.

**Test.** `test/repro/history-hold-ignored-in-new-dialog`.
