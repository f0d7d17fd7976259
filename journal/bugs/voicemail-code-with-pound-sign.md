# `*97#` got 404

**Fixed.**

**Who found it.** A model that tried inputs like those in other systems' public reports.

**How it showed.** The other codes may end in `#`, and these two could not.

**Cause.** The mailbox codes are read apart from the others.

**Fix.** They may end in one too.

**Test.** `TestAMailboxCodeMayEndInAPoundSign`
