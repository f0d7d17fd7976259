# `hangup` reported success before the hang-up was stored

**Found by** a model that had mended another part of the API, by reading it.

**How it showed.** It was not seen on a running cluster. The answer left as soon as the order was in the owner's queue, so a crash just then would leave the call up on its heir.

**Fix.** The owner answers once the call has taken the order and its write is acknowledged. If the call leaves the server first, the API reads the ledger again, and tells the new owner or finds the call ended.

**Test.** `TestAHangUpIsUnsavedWhileItWaitsAndWhileItIsWritten` covers the owner's part, and `TestAHangUpIsConfirmedOnlyOnceItIsStored` the wait. The command's own tests run the rest.

**Cost.** `hangup` takes one write longer, and fails with 503 while the store cannot write.
