# A caller who pauses across a takeover is told that a whole message was not saved

**Fixed.** No release had it in this form.

**Who found it.** A model that tested the fixes to sound and had written none of them.

**How it showed.** In [the script](../../test/repro/sounds-pause-before-takeover-denies-whole-message), a caller whose phone suppresses silence paused for 7 s while its server was killed. It waited 20 s after #, and heard that the message could not be saved.

**Cause.** Silence makes no chunks, so the pause looked like sound that waits on the lost server. We had known of the case, and wrongly thought it too rare. The call also asked again for 20 s.

**Fix.** A server marks each second in which it has nothing left to store. The marks go to a part of their own, which older members keep and never read. An end mark would have had the message finished early, and a sample of silence would have made messages of silent calls. A refusal is told at once. Below level 5 only a server's note refuses, since an older server makes no marks.

**Cost.** One small write to each member for each second of suppressed silence, and one more read when a message has a hole.

**Test.** `TestACallersSilenceLeavesAMarkEachSecond` and `TestAMessageThatLacksALostServersSoundIsNotConfirmed`.
