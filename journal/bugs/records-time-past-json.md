# A record of the year 10000 stopped every listing

**Found by** a model that tested the operator's tools and had written none of it.

**How it showed.** It was a lead: a restored record that ends in the year 10000 in UTC broke `records --json`.

**Cause.** JSON cannot hold such a time, and nothing refused it on the way in.

**Fix.** A time after the year 9998 is refused, and one that is already stored is shown as the start of 9999.

**Test.** `TestATimeThatJSONCannotHoldIsRefusedAndStopsNoListing`.

**Cost.** None.
