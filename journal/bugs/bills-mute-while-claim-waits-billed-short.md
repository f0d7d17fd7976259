# A party that muted while its claim waited was billed short, with no doubt

**Found by** a sweep of 432 stories in the simulation, made after a model that tested bills had seen a carrier's call on TCP billed 1.8 s short while its claim waited for the ledger.

**How it showed.** The owner crashed, and the ledger stalled for 7 s. A phone connected again at once, muted for the first time, and hung up 1.8 s later. It was billed until it muted.

**Cause.** A BYE on a new connection was always taken to fit the stop of its end's audio, since it may have waited for that connection. But a claim can wait long after the address is served again.

**Fix.** That holds only if the audio stopped before the address was back, with as long again as it was away for the end's backing off. Otherwise the bill has a doubt, as on a connection that has lasted.

**What is left.** The tester's logs are gone, so its call may have had another cause. No other story of the sweep had a wrong bill. The simulation has no carrier on TCP.

**Test.** `TestEndThatFirstMutesWhileItsClaimWaitsHasADoubt` in `internal/sim`.
