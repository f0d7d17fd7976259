# Probes pass the rate of a carrier that ignores OPTIONS

**Found by** a model that tested phones and carriers and had written none of the code.

**How it showed.** A carrier with `reinvites_per_s: 3` fell silent in 30 calls and ignored OPTIONS. It got 30 re-INVITEs in one second.

**Cause.** The re-INVITE that follows an unanswered OPTIONS takes no turn.

It is open.

**Test.** `test/repro/calls-insisting-probes-over-carriers-rate`.
