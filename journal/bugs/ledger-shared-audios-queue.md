# The ledger's bulk traffic shared audio's queue

**Found by** a model that read the code for what ordinary networks do to it.

**How it showed.** It was only read. The log and its snapshots were marked CS5, which common switches put in the queue for audio. A leader sends tens of MB a second.

**Cause.** Every connection between nodes had the mark of signalling.

**Fix.** The sending end of the log, of a snapshot and of a client's ordinary requests has AF21, or `dscp` if that is lower.

**Cost.** On a congested link a fence's copy to the followers now ranks below signalling, since it shares the log's stream.

**Test.** `net-packets-carry-their-dscp`, and `TestOnlyAClientsOrdinaryRequestsAreMarkedAsBulk`.
