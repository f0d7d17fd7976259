# A carrier that lists one number for keys at 16 and at 8 kHz gets a call without keys

**Fixed.**

**Who found it.** A model that tested what users of other phone systems have reported and had written none of it.

**How it showed.** the phone is offered 101 twice, both times at 16 kHz. So neither party's answer has any keys.

**Cause.** internal/sip/sdp/parse.go, parseCodecs keeps both copies of the number, and gives each its first rtpmap.

**Fix.** A number counts once. Of several names for it, the one with the rate of the first codec holds.

**Test.** `TestANumberThatIsListedTwiceHasTheRateOfTheSpeech`. [The script](../../test/repro/field-keypad-listed-twice-loses-keys) has the steps.
