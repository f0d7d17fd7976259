# A caller whose keys skip sequence numbers can never choose anything in a menu

**Fixed.**

**Who found it.** A model that tested what users of other phone systems have reported and had written none of it.

**How it showed.** "Sorry, please enter that again" each time. That uses no retry, so the caller does not get to `no_input` while it keeps trying.

**Cause.** internal/media/keypad/keypad.go, Listener.Hear takes any jump of over three in a stream for a lost press, however often it recurs.

**Fix.** Once two presses in a row have begun with a jump, further jumps at a press's first packet are taken for the end's way of counting. Any other jump still counts as a loss, and a press without a jump ends the allowance. Trusting an unbroken speech stream was rejected, since most ends pause their speech during a key.

**Test.** `TestAnEndThatSkipsNumbersBeforeEveryPressIsBelievedFromTheThird`. [The script](../../test/repro/field-keys-after-jumps-never-taken) has the steps.

**Cost.** Such a caller is asked again at first. Afterwards the loss of a whole press is noticed only if speech is lost with it.
