# An applied export deleted messages from every disk

**Fixed.**

**Who found it.** A model that tested the storage of sound and had written none of it.

**How it showed.** As in [the other finding of it](operator-apply-of-other-export-deletes-sound.md).

**Cause.** The same.

**Fix.** The same.

**Test.** `internal/provision/directory/history_test.go`.

**Cost.** None.
