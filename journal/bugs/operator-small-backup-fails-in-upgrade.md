# A small backup failed at a node of the last release

**Fixed.**

**Who found it.** A model that tested the fixes to backups and had written none of them.

**How it showed.** The new `backup --without-voicemail` exited with 2, for an unknown query parameter.

**Cause.** It had begun to ask for the notes without sound, which ca0c8924 cannot list apart.

**Fix.** From such a node it saves what that release's own command does, and says that statuses, counts and PINs are missing.

**Test.** `TestASmallBackupIsTakenFromANodeOfTheLastRelease`.

**Cost.** Those notes are in a small backup only if its node is upgraded.

**On the way.** Reading all notes and dropping their sound was rejected. It would download every recording, and fail while S3 is down.
