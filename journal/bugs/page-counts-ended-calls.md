# Ended calls were counted as live

**Found by** a model that tested the web page and had written none of it.

**How it showed.** `status` and the page said 242 live calls while `calls` listed 2, and a takeover counted ended calls as hit.

**Cause.** The ledger's count and the heir's account took in every entry, also those of calls whose ends are still being cleared.

**Fix.** Both count only calls without a record. `drain` still waits for the others.

**Test.** `TestACallThatHasEndedIsNotCountedButHoldsUpADrain` and `TestAnAccountHasTheWholeSilenceAndOnlyLiveCalls`. The script is `test/repro/page-counts-ended-calls`.

**Cost.** The count looks at each call.
