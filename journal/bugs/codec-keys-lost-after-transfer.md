# A party with Opus had no keys once it was transferred to G.711

**Fixed.**

**Who found it.** A model that tested phones and codecs and had written none of it.

**How it showed.** The carrier was offered G.711 with keys only at 48 kHz, and so agreed on none.

**Cause.** G.711 was added to the offer without keys at its rate.

**Fix.** Where the waiting party has keys, the offer has them at 8 kHz too.

**Test.** `TestATransfersTargetIsOfferedKeysAtTheRateOfG711`.

**Cost.** One more line of SDP.
