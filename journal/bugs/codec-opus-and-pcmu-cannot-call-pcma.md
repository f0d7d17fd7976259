# A phone with Opus and PCMU could not call an end with only PCMA

**Fixed.**

**Who found it.** A model that tested phones and codecs and had written none of it.

**How it showed.** Calls to a desk phone and to 112 got 488.

**Cause.** A second offer was made only to a phone, and only if the first had lacked Opus.

**Fix.** Any callee that refuses by 488 gets a second offer if a mixer has a codec that the first lacked. An ordinary carrier is offered both laws of G.711, and a phone or an emergency service Opus too.

**Test.** `TestACallerWithOneLawReachesAnEndWithTheOther`.

**Cost.** A carrier that refuses an offer with one law gets one more INVITE.

**What we guessed wrongly.** At first an emergency call got the wider offer and only then the offer without its location, which two older tests refused as one INVITE too many. The second INVITE now changes both.
