# With members 20 ms apart, `recording_days` never deletes anything once 600 long recordings are due, and later tenants' deletions stop too

**Open.** Rank 2. No fix has been finished.

**Who found it.** A model that tested the storage of sound and had written none of it.

**How it showed:** after a minute all 600 are still listed, and zeta's file is still on every disk. `status` names no trouble.

**Cause, as read in the code:** internal/voicemail/delivery/recordings.go, expiredRecordings reads each long recording's parts from the leader, one round trip after another, within 10 s in all, and throws away what it has if that runs out. expiry.go, round then returns, and begins with the same tenant again.

**Test.** [The script](../../test/repro/sounds-retention-stuck-on-long-recordings) has the steps, and is expected to fail.
