# A backup with its two files swapped replaced the passphrase

**Fixed.**

**Who found it.** A model that tested the operator's tools and had written none of them.

**How it showed.** `backup` exited with 0, the passphrase of all earlier backups was gone, and the new one opened with the first line that every encrypted backup has.

**Cause.** Any first line of 16 bytes passed for a passphrase.

**Fix.** A passphrase's file is refused if it is a backup, or the very file that is to be written.

**Test.** `TestAnEncryptedBackupIsRestoredByItsPassphraseAlone`, and the script of this name.
