# A call that ends on a starved server can be billed up to 1.6 s too long

**Found by** a full-size run of `busy-programs`, seed 138556.

**How it shows.** Other programs took a server's core from 5.0 s on, and it was replaced at 8.2 s. Three calls whose ends hung up between 5.8 and 6.4 s were billed 1.0 to 1.6 s too long.
In the one that was read to its end, the other end was cleared only by the heir, at 8.9 s.

**Cause.** Probably the starved server kept its lease and its heartbeat, but saved neither the BYE nor that the audio had stopped. The heir then presumed the ends present until the last heartbeat. That fits the times, and was not shown.

**What was tried.** Nothing was built. Dating such a loss from the start of the starvation should mend it, as is done for [a blocked link](bug-bills-in-a-run-of-faults.md).
That date also decides `silent_ms` and which ends are probed, so the change needs full-size runs.

**Test.** `go run ./cmd/stayline lab run scenarios/busy-programs.yaml --seed 138556`, which needs the whole machine and may miss.
