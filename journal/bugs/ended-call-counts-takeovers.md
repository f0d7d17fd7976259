# A record counts the owners that died after its call had ended

**Fixed.**

**Who found it.** A model that tested the cluster on stalled disks and had written none of it.

**How it showed:** a record had `takeovers: 2` and one entry in `owners`.

**Cause:** a call that has ended stays in the store until its bills are closed, which takes seconds on slow disks. An heir of such a call did not add itself to `owners`, but raised `takeovers`. The logs have two fences in that time, the second of [a healthy server](gray-restart-in-stall-fences-healthy-server.md).

**Fix.** Neither changes once the call's end is saved.

**Test.** `TestOwnerThatDiesAfterTheEndIsNoTakeover`.

**Cost.** None.
