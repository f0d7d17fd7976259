# The first digit for a phone that had reconnected was lost

**Found by** a model that tested the fixes of calls and had written none of them.

**How it showed.** The digit got 500 and never arrived, though no byte of it had left.

**Cause.** [An earlier fix](trunks-digit-lost-after-idle-close.md) took a digit back only if another flow was known. A phone's has first to be looked up.

**Fix.** The digit is taken back then too, once, and waits up to 0.5 s for the lookup.

**Test.** `TestDigitReachesAPhoneThatHasReconnected`, and `test/repro/phones-digit-lost-after-reconnect`.

**Cost.** None.
