# Digits that had got 200 were dropped when their sender hung up

**Found by** a model that checked its record of requests against the promises and had written none of the code.

**How it showed.** Of four digits sent just before a BYE, the carrier got one, since its answer to the first was lost once.

**Cause.** A leg that was cleared dropped its waiting INFOs.

**Fix.** They go ahead of the BYE. If one goes unanswered for 1.5 s, the rest are dropped.

**Test.** `TestDigitsArriveAheadOfTheirSendersHangUp`. The script is `test/repro/calls-digits-dropped-at-hang-up`.

**Cost.** The BYE waits a round trip for each.
