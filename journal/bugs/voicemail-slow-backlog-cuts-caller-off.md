# A link that caught up slowly after a stall cut a message's caller off

**Fixed.**

**How it showed.** A link held 3.5 s of packets around the tone, and caught up at 1.35 times their rate. The caller heard that the message could not be saved, though nothing was lost.

**Cause.** A message could lie at most 1 s ahead of its packets' arrival. The [last fix](voicemail-stall-in-greeting-cuts-caller-off.md) held the first packets back while they came quickly, and a slow or bursty backlog did not look quick.

**Options.** No longer wait can tell a slow backlog from none, and what is held back is lost in a crash. Stored chunks cannot be moved. Shifting the holders' chunks when the file is joined cannot tell a lead from two holders that heard the same packets.

**Fix.** A message has no other channel to keep up with, so its stream may run ahead by as much as it can have been held up: 30 s for the first, and the silence before it for a later one. Meanwhile its suppressed pauses are left out.
The call moves the tap's time back by that lead, so that the anchor's next holder goes on at the message's end. That needs no new field, since the anchor already reports how far speech reaches.

**Cost.** After a slow backlog a message begins with what the caller said during the stall, before the tone. The lead costs a save for each half second of it.

**Test.** `TestAMessageKeepsABacklogHoweverItCatchesUp` and `TestTheNextHolderGoesOnWhereAMessageThatIsAheadOfItsTimeEnds`. [The script](../../test/repro/voicemail-slow-backlog-cuts-caller-off) has the steps.
