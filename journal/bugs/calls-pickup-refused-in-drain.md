# A pickup got 404 while a drain handed the ringing call over

**Found by** a model that checked a record of clients' requests against the promises, and had written none of the code.

**How it showed.** The call rang on, and the colleague who dialled the pickup code got 404.

**Cause.** A search asks each server once for the calls that it runs. From a call's offer until its claim, none does.

**Fix.** For 1 s a server says that such a call has left. If that is the call which has rung longest, the search is repeated until a server has it or the second is over.

**Test.** `TestSearchWaitsForACallThatIsBetweenOwners`.

**Cost.** A pickup waits up to 1 s if an older ringing call has just changed servers and been answered, as by another pickup.
