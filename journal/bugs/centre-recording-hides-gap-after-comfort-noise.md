# A recording lists nothing for speech that is lost after comfort noise

**Fixed.**

**Who found it.** A model that tested the contact centre and had written none of it.

**How it showed.** In [the script](../../test/repro/centre-recording-hides-gap-after-comfort-noise), the last 8 s of a party never arrived, and `gaps` was empty.

**Cause.** A party that has sent comfort noise and sends no RTCP [sends the same](recording-hides-its-last-gap.md) whether it is silent or cut off, and that counted as silence.

**Fix.** What cannot be known is listed as such, with the reason `doubt`. It is the time from the last packet of any kind until the recording stops or is held, if that is a second longer than any pause between its signs. Listing it as `lost` would put a loss into most calls of such phones. The mark is a chunk of odd length that an older member lays over silence without harm.

**Test.** `TestAFinalSilenceAfterComfortNoiseAloneIsInDoubt`.

**Cost.** Most recordings of a phone that suppresses silence and sends no RTCP end with such a gap. In a room, the others' recordings still do not list it.
