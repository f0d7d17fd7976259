# Members that were restarted throw away the sound that a server brings 30 s later

**Fixed.**

**Who found it.** A model that tested the storage of sound and had written none of it.

**How it showed.** In [the script](../../test/repro/sounds-restarted-members-forget-waiting-sound), a recording lacked the 30 s that had waited on a server.

**Cause.** The note that asks the members to wait was on the disks that hung. They finished the recording, and then took chunks that no draft named and deleted them.

**Fix.** [Late sound is merged](../late-sound.md). The recording now lacks the 1.6 s before the crash.

**Test.** `TestLateSoundClosesARecordingsGapsAlsoInS3AndBackups` and `TestNoSoundThatADiskHasIsMissingInTheEnd`.
