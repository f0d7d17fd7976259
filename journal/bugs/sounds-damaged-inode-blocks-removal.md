# A sound file whose inode is damaged is never copied again or reported, and from then on no member can be removed

**Fixed.**

**Who found it.** A model that tested the storage of sound and had written none of it.

**How it showed.** In [the script](../../test/repro/sounds-damaged-inode-blocks-removal), a never repairs the file, `status` names no trouble, and `members remove c` never returns.

**Cause.** Only two errors counted as damage, and any other ended the whole check.

**Fix.** A file that cannot be read counts as damaged, and the check goes on. A name with a damaged inode cannot be replaced, so the new copy goes to `files/spare`. A file that cannot be deleted no longer holds up the deletion of others.

**Test.** `TestAFileWhosePlaceIsDamagedIsKeptInAnother`.

**Cost.** None.
