# Digits that had been accepted were dropped at a hang-up

**Found by** a model that tested the cluster with a recorded load and had written none of it.

**How it showed.** A phone sent 1234 by INFO, got 200 for each and hung up. One of the carrier's responses was lost, and it got only 1.

**Cause.** A digit gets its 200 once it is queued, and `Side.Leave` drops the queued INFOs of a leg that is cleared.

It is open.

**Test.** `test/repro/calls-digits-dropped-at-hang-up`.
