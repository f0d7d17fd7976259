# A single rule that was removed from the gate stayed away

**Found by.** A model that tested faults on the real program, and had written none of the code, found it with `test/repro/fence-removed-gate-rule-stays-away`.

**How it showed.** The rule that drops what has no lease was deleted, and was still missing 5 s later.

**Cause.** The inspection asked only whether each chain had any rule.

**Fix.** Each rule's comment says how many its chain has. A rule that is removed or added is mended within a second, and named as `firewall_flushed`.

**Test.** `TestASingleRuleThatIsRemovedOrAddedIsMended`.
