# A drain dropped the only ringing call after 6 s

**Fixed.**

**Who found it.** A model that tested takeovers and had written none of it.

**How it showed.** With `fixed` addresses, a call that was answered 8.5 s into a drain failed, though P2 gives it 20 s.

**Cause.** A move accepted cutting one more INVITE for each 6 s that it had waited.

**Fix.** It waits for 20 s unless it would cut none. With that alone the script still failed now and then, in 3 runs of 14: the address left between the answer and the re-INVITE that moves the callee's audio. It now stays for a second more, and eight runs of eight passed.

**Test.** `TestADrainWaitsItsWholeTimeForOneCallThatItWouldDrop` and `TestAFixedAddressStaysForTheReinviteOfACallThatHasJustBeenAnswered`.

**Cost.** A fairly busy address takes the whole 20 s more often, and may then cut more calls than it would have in an earlier lull.
