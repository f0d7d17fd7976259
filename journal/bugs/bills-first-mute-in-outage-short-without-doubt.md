# A party that muted in an outage and hung up later was billed to the mute, with no doubt

**Found by** a model that tested bills and had written none of the code.

**How it showed.** Two calls on TCP and TLS were 7 s short.

**Cause.** Any BYE on a connection was taken to fit the stop of its end's audio, since a connection can hold a BYE for any time.

**Fix.** If the stop fell in a fault, in which no probe could tell a mute from a stall, a BYE that comes over 1 s later leaves a doubt.

**Cost.** A talking party that really hung up then, and whose connection held its BYE, has that doubt too. The cluster gets the same from both. The simulation's judge wants no doubt for it, and fails about one harsh seed in 4,000, such as 70700604.

**What is left.** A BYE that [may have waited](bills-mute-while-claim-waits-billed-short.md) for a new connection tells nothing, like one that never comes, and so stays [a known error](known-errors-of-bills.md).

**Test.** `TestStopInAFaultDoesNotDateAByeThatAConnectionBringsLater` in `internal/call/liveness`.
