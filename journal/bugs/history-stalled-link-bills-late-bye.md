# A BYE that had to cross a stalled link was billed to a later copy

**Found by** a model that checked a recorded load against the promises and had written none of the code.

**How it showed.** TCP between the servers stalled for 1.5 or 3.5 s, and nobody was replaced. One or two of 19 calls that ended then were billed that much too long.

**Cause.** The link drops what has waited for over a second, and tells the router only once it has a new connection. A later copy of the BYE that was queued between two dials left ahead of the router's replay.
The call took it for the first, and had written its record when that came.

**Fix.** The router remembers the first arrival of each BYE that it passes on, and sends the BYE with that time ahead of each later copy (`server/router/byes.go`). So the order of a link's losses no longer matters,
and neither does the 5 s for which a message is kept for replay. The copy still follows, since its distance from the first can date a BYE that may be late.

**Test.** `TestACopyOfAByeNeverReachesItsOwnerAheadOfTheFirst`. The script is `test/repro/history-stalled-link-bills-late-bye`.

**Cost.** A repeated BYE crosses twice, and may be answered twice. A server keeps the times of up to 32,768 BYEs.
