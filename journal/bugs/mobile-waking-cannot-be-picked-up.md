# A call that waited for a sleeping mobile could not be picked up

**Fixed.**

**Who found it.** A model that read the code and had written none of it. It was only a lead until a test showed it.

**How it showed.** The caller heard ringing, and a colleague's pickup got 404.

**Cause.** Lamps and pickups knew only legs, and a mobile has none until it wakes.

**Fix.** A mobile that is being woken counts as ringing for both.

**Test.** `TestACallThatWaitsForAMobileCanBePickedUp`
