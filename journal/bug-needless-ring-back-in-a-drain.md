# A phone whose transfer had failed was rung back

**Open.**

**Found by** the simulation, in one of about 160,000 usual seeds.

**How it shows.** A phone confirms the NOTIFY which says that its transfer has failed, and so still has its call. It is rung back all the same.

**Cause.** Not confirmed. A draining owner seems to stop before it has saved the NOTIFY's 200.

**Test.** `go test ./internal/sim -run 'TestSeeds$' -first 19002214 -seeds 1`, for as long as no change makes that seed play differently.
