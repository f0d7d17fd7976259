# A hold in a replaced dialog got no response

**Found by** a model that checked a record of calls against the promises and had written none of the code.

**How it showed.** With fixed addresses, a phone that had held before a crash was given a new dialog. Its next re-INVITE was never answered.

**Cause.** The CSeqs of the old dialog's finished re-INVITEs were kept, so the new one passed for a copy.

**Fix.** A new dialog forgets all of the old one's replies.

**Test.** `TestAReplacingDialogCountsTheEndsRequestsAfresh`. The script is `test/repro/history-hold-ignored-in-new-dialog`.

**Cost.** None.
