# Phones that ignore OPTIONS made every heir look cut off

**Fixed.**

**Who found it.** A model that tested the cluster under faults, with `test/repro/fence-deaf-phones-block-relief`.

**How it showed.** A server without a cable kept its address.

**Cause.** The plan took `NeverAnswered` for a cut.

**Fix.** The plan asks `Server.CutOff`, which leaves that finding out.

**Test.** `TestServersWhosePhonesIgnoreProbesRelieveAndStandBy`.

**Cost.** None is known.
