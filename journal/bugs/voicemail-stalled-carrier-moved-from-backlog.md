# A carrier whose link stalled in a message was moved away from its backlog

**Fixed** before any release.

**How it showed.** Two older scripts failed in [a run of all of them](../scripts-at-level-4.md). A link held a caller's packets for 4 s and then delivered them. The message was confirmed, and lacked 2.1 to 2.7 s.

**Cause.** A regression of [trying a silent carrier at another server](../cut-from-one-carrier.md). After 2 s of silence the caller was re-INVITEd, and the recording went with it. What it had said until then came to the old anchor, which no longer recorded.
The first suspect was the message's new lead over its time, which was wrong. Of three runs that counted re-INVITEs and came to a verdict, the two with one lacked speech, and the one without lacked none.

**Fix.** Silence alone moves no caller while its message or greeting is recorded. A cut that the server's probes have shown still moves it.

**Rejected.** Counting each move as a loss would refuse the message of every caller who only pauses. Recording at both anchors needs two reels that agree on one stream's place.

**Cost.** If only a carrier's audio is cut in the middle of a message, the message ends after 15 s of silence, as in b9838188.

**Test.** `TestACarrierThatFallsSilentInAMessageKeepsItsAnchor`, which failed before. The scripts are `voicemail-stalled-link-loses-speech` and `voicemail-burst-after-stall-loses-speech`.
