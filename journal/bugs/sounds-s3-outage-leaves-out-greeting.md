# While S3 is down, a mailbox with a greeting of its own says nothing at all before its tone

**Fixed.**

**Who found it.** A model that tested the storage of sound and had written none of it.

**How it showed.** In [the script](../../test/repro/sounds-s3-outage-leaves-out-greeting), the call is answered with 4 s of silence and then a bare tone. Nothing says whose mailbox it is, or that it is one.

**Cause.** The call never learnt that the greeting's file had been left out.

**Fix.** It [learns that now](sounds-s3-outage-marks-unheard-messages-heard.md), and plays the standard greeting.

**Test.** `TestAGreetingThatCannotBePlayedGivesWayToTheStandardOne`.

**Cost.** None. While S3 hangs, the caller still hears 4 s of silence first.
