# A ring group passed max_calls

**Found by** a model that tested routing and call features and had written none of the code.

**How it showed.** A tenant or trunk that is at its max_calls places any number of further carrier calls through a ring group.

**Cause.** call/limits.go: a leg that has left stays in limits.saved until the next save that is waited for, so needsCount takes the next leg for the same use, and releaseInvites sends it uncounted.

**Fix.** A call asks for the counts whenever it has a leg that has not passed the limits, rather than when its set of scopes has grown. The newest legs are refused first, until the rest fit.

**Test.** `TestEveryLegOfAGroupIsCounted` and `TestOnlyTheLegsThatDoNotFitAreRefused`. The script is `test/repro/calls-limit-passed-by-group`.
