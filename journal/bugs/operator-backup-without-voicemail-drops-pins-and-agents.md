# A backup without voicemail dropped PINs and agents' statuses

**Fixed.**

**Who found it.** A model that tested the operator's tools and had written none of it.

**How it showed.** After its restore a replaced PIN opened a mailbox, and an agent who had logged out was rung.

**Cause.** `--without-voicemail` skipped all notes, and not only those with sound.

**Fix.** The command asks for the notes without sound.

**Test.** `TestSettingsAreExportedWithoutSound` and `TestARestoreThatIsRunAgainKeepsWhatPhonesHaveSet`.

**Cost.** A node of ca0c8924 [cannot list them](operator-small-backup-fails-in-upgrade.md).
