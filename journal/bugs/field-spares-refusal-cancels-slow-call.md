# A spare's refusal cancelled a slow call

**How it showed.** A carrier sent only `100 Trying` for 13 s while it paged a mobile. The spare that was tried beside it said 486, since that mobile was being called already, and the caller got that refusal. No release had this bug.

**Cause.** The [fix for stalled carriers](field-stalled-carrier-keeps-call.md) took a callee's refusal on the spare for the fate of the whole call.

**Fix.** The slow attempt has 20 s more to show progress. Then the caller gets the spare's refusal. An heir does not know of the refusal, and waits as it would without a spare.

**Test.** `TestTheCalleesRefusalOnTheSpareEndsAStalledCallOnlyAfterAWhile`, and the script of this name.
