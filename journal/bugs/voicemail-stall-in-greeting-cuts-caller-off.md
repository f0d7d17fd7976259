# A stall of the caller's link during the greeting cut the caller off just after the tone

**Fixed.**

**Who found it.** A model that tested the fix of [a stalled link's lost speech](voicemail-stalled-link-loses-speech.md), which caused it.

**How it showed.** A link held a caller's packets for the last 3.5 s of the greeting, and then delivered them all. The caller heard that the message could not be saved, and got a BYE.

**Cause.** A message's first packet was placed by its arrival, so the backlog from before the tone took up the message's room. What did not fit counted as lost, which ends a recording.

**Fix.** The first packets wait for as long as they come faster than they were said. They are then placed by when they were sent, and those from before the recording are left out.
A first try also backdated the packets after a break in their run, which wrote over speech without counting it.

**Cost.** The first packets are placed a tenth of a second later, or when the backlog ends.
A backlog with a pause of over a second in its timestamps is dated only up to that pause. Speech that then finds no room still counts as lost.

**Test.** `TestABacklogFromBeforeTheToneCostsAMessageNothing` and `test/repro/voicemail-stall-in-greeting-cuts-caller-off`.
