# A BYE that crosses a stalled link is dated by a later copy

**Found by** a model that checked a record of load and faults against the promises, and had written none of the code.

**How it showed.** TCP between the nodes was dropped for 4.5 s while UDP passed. A carrier hung up meanwhile at another server than its call's, and was billed 3.5 s too long.

**Cause.** The link drops what has waited for a second. A copy of the BYE that is queued between two dials leaves on the new connection ahead of the replay of the first copy, and is not marked as late.

It is open.

**Test.** `test/repro/history-stalled-link-bills-late-bye`.
