# With members 20 ms apart, `recording_days` never deletes anything once 600 long recordings are due, and later tenants' deletions stop too

**Fixed.**

**Who found it.** A model that tested the storage of sound and had written none of it.

**How it showed.** In [the script](../../test/repro/sounds-retention-stuck-on-long-recordings), after a minute all 600 are still listed, and zeta's file is still on every disk. `status` names no trouble.

**Cause.** Each long recording cost a read from the leader, all within 10 s, and a tenant that failed ended the round.

**Fix.** The parts are read from the member's own copy. A tenant that fails or panics stops no other, and raises `expiry_failing`. Drafts likewise keep a failure each, and one that cannot be read is reported.

**Test.** `TestLongRecordingsExpireWithoutAReadFromTheLeaderForEach`.

**Cost.** None.
