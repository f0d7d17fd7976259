# A tenant that was listed twice got two parkings

**Fixed.**

**Who found it.** A model that tested the operator's tools and had written none of them.

**How it showed.** A fuzzer's file gave one tenant two parkings. Both were stored, and the export had only one.

**Cause.** A parking replaced the stored one, but not one from earlier in the same change.

**Fix.** Such a change is refused.

**Test.** `TestATenantThatIsListedTwiceHasOneParking`.

**Cost.** None that is known.
