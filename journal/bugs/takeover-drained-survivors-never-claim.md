# Drained survivors never claimed a lost server's calls

**Found by.** A model that tested faults on the real program, and had written none of the code, found it with `test/repro/takeover-drained-survivors-never-claim`.

**How it showed.** Only drained servers were left, and one more was lost. Some of its calls kept their audio, but never got an owner or a record.

**Cause, fix and test.** They are those of [claims that waited for a drain](takeover-claims-wait-for-another-servers-drain.md). Here the planned holder never got the address, so the wait had no end.
