# One SRV target that hung hid the others

**Found by** a model that tested routing and call features and had written none of the code.

**How it showed.** A trunk has no hosts at all, even for 911, while DNS leaves the name of its first SRV target unanswered.

**Cause.** trunk/dns.go resolve looks the targets up in turn under one 5 s deadline, which the first uses up.

**Fix.** The targets are looked up side by side, so one without an answer takes no time from the rest.

**Test.** `TestATargetThatHangsHidesNoOther`. The script is `test/repro/calls-hanging-srv-target-hides-others`.
