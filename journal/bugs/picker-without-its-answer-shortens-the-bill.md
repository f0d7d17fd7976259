# A parked call was billed only until a phone tried to take it, with no doubt

**Fixed.**

**Who found it.** The simulation, in answered seed 310, once other changes had made that play differently.

**How it showed.** A call of 7.8 s was billed 6.4 s.

**Cause.** The phone's connection died in a crash, and the heir's 200 never reached it. Its leg was rightly billed nothing, but that also counted as the end of the call.

**Fix.** Such a leg does not end the call. If a fault follows its 200, the phone may have had that and left, so the bill stays short and has a doubt.

**Test.** `TestPickerThatNeverGetsItsAnswerDoesNotShortenTheCall`.

**Cost.** The waiting party is billed until it hangs up or is cleared, though it hears nobody.
