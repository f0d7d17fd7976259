# A closed number that pointed to 911 lifted the limits

**Found by** a model that tested routing and call features and had written none of the code.

**How it showed.** Outside its hours, a number that points to 911 makes ordinary carrier calls that no limit applies to.

**Cause.** call/admit.go invited sets the call's Emergency from the target before hunt.open applies Target.At, which replaces the target by the forward for closed hours.

**Fix.** A call counts as an emergency call by where it goes at that hour.

**Test.** `TestOnlyARealEmergencyCallLiftsTheRules`. The script is `test/repro/calls-limits-lifted-by-closed-number`.
