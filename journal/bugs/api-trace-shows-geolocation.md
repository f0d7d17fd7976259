# Traces showed a caller's location

**Found by** a model that tested the API and had written none of it.

**How it showed.** It was a lead, which a test confirmed: `Geolocation: <geo:...>` was in traces and HEP.

**Cause.** Only bodies were masked for locations.

**Fix.** `Geolocation` and `P-Access-Network-Info` are masked too.

**Test.** `TestALocationInAHeaderIsHidden`.

**Cost.** None.
