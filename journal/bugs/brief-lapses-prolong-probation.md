# Brief lapses kept a site on probation without end

**Fixed.**

**Who found it.** The audit, with seed 2803 and cuts between sites.

**How it showed.** Two servers had no work 200 s after a cut.

**Cause.** A second cut brought a probation of 240 s. Lowering that to 180 s was not enough: every lapse of the lease began the whole wait again, and all servers had lapses of 10 to 180 ms about twice a minute, at the same moments.

**Fix.** A lapse of under 1 s counts for only 10 s.

**Test.** `TestOnlyALongLapseBeginsALongProbationAgain`. The audit with `--seed 2803 --sites 20ms --faults site-cut --length 130s --rate 1 --phones 60` failed before, and kept every promise afterwards.
