# Full disks finish a message without the speech that waits on its living server

**Fixed.**

**Who found it.** A model that tested the storage of sound and had written none of it.

**How it showed.** In [the script](../../test/repro/sounds-full-disks-drop-living-servers-sound), a message lacked what was said while the disks were full, and nothing said so.

**Cause.** On full disks the members waited for no server. A finished file fits by a loan that chunks do not get, so the disks seemed to work.

**Fix.** Messages now wait for their servers on full disks too. Recorded calls do not, since only their files free room, and they get the rest later. [Late sound is merged](../late-sound.md). What does not fit on the server's own disk stays in memory until it has its receipt.

**Test.** `TestLateSoundIsMergedIntoAMessageWhichIsThenNewAgain` and `TestSoundThatAFullDiskRefusesIsMergedFromMemory`.
