# BYEs that waited for a connection's backup were billed as prompt

**Found by** a model that tested bills and had written none of the code.

**How it showed.** A carrier's legs on TCP were 4 s short or up to 2.1 s too long, with no doubt.

**Cause.** Without a backup the holder neither sends nor acknowledges. The peer's repeats looked like signs of a working connection, so no stall was noted.

**Fix.** A mark that waits over 1 s for its backup counts as a stall of its connection. A cleared leg's bill stays open until the end answers our BYE, and lies between its last proof and that answer: see [the interval](../bills-as-intervals.md).

**Test.** `TestAMarkThatWaitsForItsBackupHoldsThePeerUp` in `internal/sip/transport`.
