# A carrier rang on for two minutes for a caller that had gone

**Found by** the lab, in `outage-at-peak`, seed 950181, at full size. The last release failed on that seed in the same way, and this was not traced then.

**How it showed.** A phone on TLS closed its connection 11 s into an outage of the store, which failed its INVITE with a 503 of its own. The carrier was still ringing 84 s later, when the run ended, and the call had no record yet.

**Cause.** A caller whose connection fails while it rings is asked with OPTIONS. This one had reconnected, but ignores OPTIONS. It so counted as a phone that is still reconnecting, which gets two minutes.
The first guess was a caller that had had no 180, and so could not be asked.

**Fix.** Such a caller is asked once, and its call ends when that times out after 32 s. An emergency call keeps the two minutes.

**Test.** `TestCalleeIsNotRungOnForACallerThatLostItsConnectionAndAnswersNothing`.

**Cost.** A ringing call is dropped if its caller takes over 32 s to reconnect.
