# A lossy link between subnets stays in use

**Open. Found by** a model that tested whole clusters under faults, and had written none of the code.

**How it shows.** A lossy link between two sites with a subnet each spoils their calls for as long as it lasts, though the tie-breaker reaches both without loss. The script saw this: from 15 to 25 s into the loss the ends hear 70 to 73% of the audio, and nobody is replaced.

**Cause.** withoutCutSubnets (internal/server/health/split.go) rightly replaces neither site, but the relay goes round a link only once that is wholly silent (internal/media/relay/ways.go). It was read.

**What was tried.** No fix has been tried yet.

**Test.** `test/repro/sites-lossy-link-between-subnets-stays`, which is expected to fail.
