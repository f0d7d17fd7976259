# Replaces did not find a dialog that had changed calls

**Found by** a model that tested calls and had written none of the code.

**How it showed.** After a pickup or an attended transfer, the next transfer that named the dialog failed with 503, and a pickup got 481.

**Cause.** The call was found from our tag, which names the call in which the dialog began.

**Fix.** If that call is over or lacks the dialog, the owner tries each call that took a leg from it. That alone was not enough: a request that followed a remembered route to the former owner never brought back the news that the call was over. It now always goes by the ledger.

**Test.** `TestReplacesFindsADialogThatHasChangedCalls`. The script is `test/repro/calls-replaces-fails-for-moved-dialog`.

**Cost.** Up to one more read of the ledger for each attended transfer or pickup, and two more for a dialog that has moved.
