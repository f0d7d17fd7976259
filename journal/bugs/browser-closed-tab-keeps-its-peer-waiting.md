# The peer of a closed tab waited for a minute, and repeated DTLS flights kept their numbers

**Fixed.**

**Who found it.** A model that [checked browsers](../outside-check-of-browsers.md) and had written none of their code.

**How it showed.** A tab closed without a BYE, and its peer was cleared 57 to 59 s later. By reading, a client could also take a repeated flight for a replay (RFC 6347 §4.2.4).

**Cause.** Only the SRTP keys outlived a handshake, so an anchor could neither believe `close_notify` nor encrypt its Finished again.

**Fix.** The call also saves the record layer's keys. An anchor reports a true `close_notify`. After 2 s the call sends OPTIONS, and clears the browser if its connection is gone too. A flight's numbers follow from those of the client's copy that it answers. Both need level 3.

**Guessed wrongly.** An earlier attempt held that new numbers would need a save for each copy. The client's own numbers rise already, whoever holds the address.

**Rejected.** Clearing at the alert alone would race the BYE of every ordinary hang-up, and end the call of a page that is about to offer a new connection.

**Test.** `TestThePeerOfAClosedTabIsClearedWithinSeconds`, `TestOnlyTheClientsOwnAlertCloses` and `TestEachCopyOfAFlightHasNewNumbersAndIsAccepted`. In `test/repro/browser-closed-tab-keeps-its-peer-waiting`, Chromium's peer had no BYE after 15 s without the fix, and had one after 3.0 s with it.

**Cost.** A browser's leg and its anchor each store 56 more bytes.
