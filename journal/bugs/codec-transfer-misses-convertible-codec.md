# A transfer failed between G.711 and a phone with G.722 and Opus

**Fixed.**

**Who found it.** A model that read the code and had written none of it. It was only a lead until a test showed it.

**How it showed.** An attended transfer got 488 if the phone's present call used G.722.

**Cause.** Each end was asked only for the other's codecs, and conversion looked only at those in use.

**Fix.** As the last resort the phone is asked for a codec that a mixer has. A first version then asked both ends for each other's codecs again, and the test still failed; the conversion now begins as soon as the phone agrees. A transfer that cannot succeed costs one more re-INVITE.

**Test.** `TestATransferMovesAnEndToACodecThatCanBeConverted`
