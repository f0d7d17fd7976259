# A carrier kept the old contact when one change moved a trunk and changed its account

**Found by** a model that tested calls and had written none of the code.

**How it showed.** The old host or account got no removal.

**Cause.** The trunk was handed to its new address first, and the next owner knew only the new settings.

**Fix.** The owner frees the old account, and only then hands the trunk over.

**Test.** `TestAnOldAccountIsFreedBeforeItsTrunkMoves`. The script is `test/repro/calls-stale-contact-after-change`.

**Cost.** Such a move waits for the old carrier, for up to 8 s if that is silent. If the owner crashes in that time, the old contact stays until it expires.
