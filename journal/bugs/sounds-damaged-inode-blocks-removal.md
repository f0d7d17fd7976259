# A sound file whose inode is damaged is never copied again or reported, and from then on no member can be removed

**Open.** Rank 2. No fix has been finished.

**Who found it.** A model that tested the storage of sound and had written none of it.

**How it showed:** a never repairs the file, `status` names no trouble, and `members remove c` never returns.

**Cause, as read in the code:** internal/sounds/disk/disk.go, Get takes only ENOENT and EIO for damage. At any other error keeper/check.go gives up its whole pass and begins again, so the check that a removal needs never ends.

**Test.** [The script](../../test/repro/sounds-damaged-inode-blocks-removal) has the steps, and is expected to fail.
