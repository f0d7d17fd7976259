# A short stall of a holder's connection was billed, with no doubt

**Fixed** for an end that talks or gets pulses.

**Found by** a model that read the manual's known errors.

**How it showed.** A story holds a phone's BYE back for 1.1, 1.4 or 1.7 s, at five phases of its pulses. All 15 bills of a phone that held the call were too long by that. Those of a talking phone were right already.

**Cause.** An unanswered probe counted against a BYE only if the end's audio had just stopped.

**Fix.** A BYE that comes on a connection over 0.3 s after a pulse left, and ahead of its answer, was sent before the end had that pulse. It is dated half a pulse before that.

**What is left.** Nothing is in flight to an end in a pause of its speech, or to one without pulses. Nor is anything in flight to a callee whose 200 the network delays.

**Test.** `TestByeThatAShortStallHeldBackIsNotBilledUntilItCame`.
