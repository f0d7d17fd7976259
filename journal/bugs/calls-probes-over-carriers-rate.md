# Probes of silent ends went past a carrier's `reinvites_per_s`

**Found by** a model that tested the fixes and had written none of them.

**How it showed.** After a crash with fixed addresses, a carrier that accepts any OPTIONS got 180 re-INVITEs in 20 s, at a limit of 2 a second.

**Cause.** A fix for short bills made each probe of such an end a re-INVITE, and probes took no turn.

**Fix.** They take one. While any turn is still to come a probe is OPTIONS, so that probes never queue up ahead of a takeover.

**Test.** `TestProbesKeepToACarriersRateAndHoldUpNoTakeover`. The script is `test/repro/calls-probes-over-carriers-rate`.

**Cost.** Where the limit binds, such an end is confirmed less often, and its bill can be short by the time since that last happened.
