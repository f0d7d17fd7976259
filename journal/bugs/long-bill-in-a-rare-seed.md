# One seed in 200,000 gives a bill that is 1.02 s too long

**Fixed.** The three faults had nothing to do with it. An address took 0.6 s to go home, and its new holder marked a BYE as late without saying since when. See [the design](../bills-from-evidence.md).

**Found by** the simulation, in 200,000 usual seeds from 95000000 that no fix had seen. 40,000 harsh ones from 96000000 all passed. Both ran at 6966c96.

**How it shows.** In seed 95077966, a server cannot send, then one cannot receive, and the store holds an election. A carrier's call is billed 1.022 s too long, where 1 s is allowed.

**Cause.** Not traced. A bisection names 771c41c, which mended [a bill 20 s too long](history-vanished-holder-billed-to-crash.md) and two short ones.

**What was tried.** No fix. That commit stays, since the bugs that it mended were worse.

**Test.** `go test ./internal/sim -run 'TestSeeds$' -first 95077966 -seeds 1`.
