# A stop cut a paced drain short

**Found by** a model that tested calls, as a lead: after SIGTERM, 15 of 36 calls had one-way audio for up to 28 s. The model that fixed it wrote the script.

**How it showed.** A server with a fixed address had 54 calls of a trunk with `reinvites_per_s: 2`, and got SIGTERM. It left after 31 s, when 15 of the carrier's ends still sent their audio to it. `stayline drain` waits for them all.

**Cause.** A stop gave every drain 30 s, also one that was going as fast as its carrier allowed.

**Fix.** A stop waits until 5 s after the last end's turn and its time to answer, for 10 minutes at most. A drain that is stuck for any other reason still has 30 s. The same script's server now stops after 55 s, with every end moved.

**Test.** `TestAStopWaitsForCarriersTurns`, and `test/repro/calls-stop-cuts-paced-drain-short`.

**Cost.** Such a stop, and so a package's upgrade, takes as long as the carrier's rate makes it. The unit's `TimeoutStopSec` has risen from 60 to 630, so systemd also waits that long for a process that is frozen. No format changes.
