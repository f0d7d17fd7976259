# A desk phone was told of one emergency call twice, if a takeover came while its mobile slept

**Fixed.**

**Who found it.** A model that tested the fixes for mobiles and had written none of them.

**How it showed.** The desk phone got a second MESSAGE with another Call-ID.

**Cause.** [An earlier fix](push-emergency-notice-misses-mobile.md) kept the extension on the alarm's list while its mobile was awaited, and did not store which devices had been told. I had taken that for an acceptable cost.

**Fix.** Those devices are stored.

**Test.** `TestHeirDoesNotTellADeskAgainWhileItsMobileSleeps`, and [the script](../../test/repro/push-takeover-repeats-emergency-notice).

**Cost.** It needs level 3.
