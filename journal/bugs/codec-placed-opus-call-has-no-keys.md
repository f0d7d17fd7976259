# A placed call had no keys if its phone had only Opus

**Fixed.**

**Who found it.** A model that tested the contact centre and had written none of it.

**How it showed.** The phone was offered keys only at 8 kHz, and the carrier then none.

**Cause.** The offer of a call that nobody has dialled had Opus, but no keys at its rate.

**Fix.** It has both.

**Test.** `TestAPlacedCallOffersKeysAtTheRateOfOpus`. [The script](../../test/repro/codec-placed-opus-call-has-no-keys) has the steps.

**Cost.** None.
