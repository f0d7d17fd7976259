# A server that reached too few grantors was fenced every few seconds

**Fixed.**

**Who found it.** A model that cut sites apart, and saw it once.

**How it showed.** A server reached the store, but only one of three grantors, for 30 s. It was fenced six times, and had no work 40 s after the cut.

**Cause.** It rejoined at once after each fence, got no lease in 4 s, and was fenced again. Each fence made its probation four times as long, so one cut cost it five minutes.

**Fix.** A fenced node probes the grantors in the pause before it rejoins, and goes on pausing until a majority answer.
The longest probation is also 3 minutes in place of 5, except after a cut from the phones. The audit allows 200 s, and a second cut between sites had brought 240.

**Test.** `test/repro/fence-server-without-grantors-rejoins`, `TestANodeWithoutAnIncarnationFindsWhetherAMajorityAnswers` and `TestOneCutBetweenSitesCountsOnce`.

**Cost.** A link that fails every 3 to 5 minutes now moves calls each time.
