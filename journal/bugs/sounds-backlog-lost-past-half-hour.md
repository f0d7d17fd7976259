# A recording of over half an hour was finished while its server still sent its sound

**Fixed.**

**Who found it.** A model that tested the operator's tools and had written none of them.

**How it showed.** The disks for sound hung for 95 s as three calls of 30 minutes and 5 s ended. Each recording lacked its last 12 to 55 s.

**Cause.** The members watched only the last part. That does not grow while the server sends the backlog of the part before it, so they took the server for dead after 10 s. [The earlier fix](sounds-backlog-outlasts-members-wait.md) had read this in the code, and left it.

**Fix.** Before they give a server up, they look whether any earlier part has grown meanwhile. The first version passed its test and failed the script: it counted each member's copy of a chunk, so a third answer outweighed the growth.

**Test.** `TestARecordingIsNotFinishedWhileAnEarlierPartStillArrives`, and the script of this name, which takes 32 minutes.
