# A member that rejoins while another is silent stops checking its database

**Found by** a model that tested the fixes of the store and the receivers, and had written none of them.

**How it showed.** One of five members rejoined while another was frozen. A bit was then flipped in its database, and it still voted 60 s later. Without the freeze it found the damage in 13 s.

**Cause.** Since [an earlier fix](bug-store-copied-flaw-outvotes-sound-disk.md), a copy waits for the digest of every voter, and so 3 s for a silent one. The pause after a comparison is 200 times its length, which makes ten minutes.

It is open.

**Test.** `test/repro/store-rejoined-member-stops-comparing`.
