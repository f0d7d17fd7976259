# Anchors and promised ports expired while the ledger stood still

**Found by** a model that read the code after a run in which the ledger committed nothing for 68 s, and 708 anchors belonged to other calls.

**How it showed.** A server was lost while only the ledger had no majority. Its heir relayed the calls for 60 s, and then they fell silent. A port that had been promised to a call was given to another after 60 s too.

**Cause.** Both times ran by the clock, whether or not anybody could claim or save the call.

**Fix.** A lost server's anchors last for as long as it is listed, which is until its calls have been claimed, and a minute more. A promised port that has had no order for a minute rests for an hour. It counts as free, but goes to another call only when no other port is left.

The script's worst silence is 179 ms.

**Options that were not built.** Telling the relay when the ledger stalls would miss a stall that only the call's owner sees.
`Install` could refuse a port that is promised to another call. But an address's new holder may promise a port before it has heard of the saved call that uses it, and that call's end already sends there. So the first order still wins, and the other call takes a new anchor.

**Tests.** `TestAPromisedPortOutlastsAStallOfTheLedger`, and the test of a fenced owner's anchors beside it.
