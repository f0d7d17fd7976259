# Sound is thrown away if its server was down for ten minutes

**Fixed.**

**Who found it.** A model that tested the storage of sound and had written none of it.

**How it showed.** In [the script](../../test/repro/sounds-waiting-sound-lost-after-ten-minutes), the server brought all of 50 s, and the recording stayed without them.

**Cause.** The members had finished the recording. They accepted the chunks, so the server deleted them, and then deleted them too.

**Fix.** [Late sound is merged](../late-sound.md).

**Test.** `TestLateSoundClosesARecordingsGapsAlsoInS3AndBackups` and `TestAMessageWhoseSoundAllComesLateIsMadeAfterAll`.
