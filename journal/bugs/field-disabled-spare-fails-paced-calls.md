# A disabled spare made paced calls fail

**Found by** a model that tested carriers' settings and had written none of the code.

**How it showed.** Calls over `calls_per_s` got 503 at once. By the same cause, a route's only working trunk was given up after 4 s of silence.

**Cause.** The hunt counted the disabled trunk as somewhere else to go.

**Fix.** An ordinary call's target drops its disabled trunks when it is reached.

**Test.** `TestADisabledSpareCostsATrunkNoCalls`. The script is `test/repro/field-disabled-spare-fails-paced-calls`.
