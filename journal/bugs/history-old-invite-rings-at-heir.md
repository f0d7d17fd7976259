# A TCP carrier's old INVITEs rang at the heir

**Found by** a model that tested the cluster with a recorded load and had written none of it.

**How it showed.** The trunk's server lost power in an outage of 30 s. Four INVITEs that the carrier had sent at its start, and given up, rang their phones 51 to 55 s late.

**Cause.** Calls that TCP had held back were dated from the bytes that the same server read in the outage. An adopted connection has none, so they counted as new. So did an INVITE that the lost server had read, and left unanswered in its mark.

**Fix.** A request from a mark keeps its age. An heir that has just had an outage, or has just begun, sends a line end on each connection that it adopts. Unless the peer's ACK shows that it holds nothing back, its first bytes and those of the next second are dated from the start of the outage. Marks and parcels pass that doubt on to later holders.

**Test.** `TestAnHeirDatesTheInvitesThatWaitedThroughAnOutage`, and `TestARepeatedSegmentLeavesNoDoubtOnLaterInvites` for a flaw that a tester read in this fix: a duplicate segment had the next call refused, however late it came. The script is `test/repro/history-old-invite-rings-at-heir`.

**Cost.** After such an outage a fresh call gets 503 if it comes before that ACK, which takes about half a second, or right behind older bytes. An emergency call still goes through.
