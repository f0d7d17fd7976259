# A server deletes its waiting sound when its link is slow

**Fixed.**

**Who found it.** A model that tested the storage of sound and had written none of it.

**How it showed.** In [the script](../../test/repro/sounds-slow-link-deletes-waiting-sound), a server behind 512 kbit/s deleted the only copy after 160 s.

**Cause.** It sent 32 chunks at once, began at the first in every round, and counted 20 time-outs as refusals.

**Fix.** It sends as many at once as the link carries in a second, and goes on where it stopped. Refusals only end the members' wait, and delete nothing. [Late sound is merged](../late-sound.md). The script's 658 kB now leave in 61 s.

**Test.** `TestASlowLinkCarriesAllOfTheSound` and `TestAFileThatWorkingMembersRefuseIsMergedOnceTheyHaveMadeIt`, which takes the place of a test that expected the deletion.
