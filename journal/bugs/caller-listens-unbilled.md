# A caller could listen for 32 s without a bill

**Found by** a model that went through the exceptions to the promises.

**How it showed.** A caller that sent neither audio nor its ACK heard the callee until it was cleared, and was billed nothing.

**Cause.** Nothing tells it from a caller whose 200s were lost, which must not be billed.

**Fix.** From the third copy of the 200, after 1.5 s, its anchor is muted until it gives a sign.

**Test.** `TestCallerThatGivesNoSignHearsNothingUntilItDoes`.

**Cost.** A silent caller that has lost two copies of the 200, or of its ACK, hears nothing until the next gets through.
