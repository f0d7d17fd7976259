# Among members of the last release, a server whose sound was once slow cannot be drained

**Fixed.** No release had it.

**Who found it.** A model that tested the operator's tools and had written none of them.

**How it showed.** In [the script](../../test/repro/operator-drain-waits-for-old-members-merge), the drain never returned, a stop took 30 s, and `sounds_unmerged` named a recording that was whole.

**Cause.** The server waited for a [receipt](../late-sound.md), which the last release's members cannot give.

**Fix.** The server then does the member's part itself. Messages, which had waited for `upgrade finish`, are merged at any level.

**Test.** `TestAServerGetsItsReceiptAmongMembersOfTheLastRelease` and `TestLateSoundIsMergedIntoAMessageBeforeAnUpgradeIsFinished`.
