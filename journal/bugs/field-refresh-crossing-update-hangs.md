# A refresh that crossed the other end's UPDATE hung

**Found by** a model that tested the latest fixes and had written none of them.

**How it showed.** The re-INVITE got no final response for 25 s.

**Cause.** It is that of [a re-INVITE that crosses an UPDATE](field-update-crosses-reinvite.md), which another model found at the same time.

**Fix.** The same: an end that leads is asked after all if its peer has an offer waiting.

**Test.** `TestReinviteThatCrossesAnUpdateToAnotherCodecIsAnswered`. The script is `test/repro/field-refresh-crossing-update-hangs`.

**Cost.** None.
