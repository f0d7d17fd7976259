# Before an upgrade is finished, a drain ignores waiting sound

**Fixed.**

**Who found it.** A model that tested the storage of sound and had written none of it.

**How it showed.** In [the script](../../test/repro/sounds-drain-ignores-waiting-sound-in-upgrade), `drain` said that the server held nothing, and the recording lost its 50 s.

**Cause.** The note of waiting sound was written only from level 4.

**Fix.** It is written at any level. A build of level 3 reads notes only by prefixes that it knows, so it never meets that one. [Late sound is merged](../late-sound.md).

**Test.** The script. The code that writes the note no longer knows the level.
