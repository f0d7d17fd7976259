# A carrier that refused a location by reference failed the emergency call

**Found by** a model that read the emergency fixes and had written none of them.

**How it showed.** With 424 from the only trunk, the caller got 502.

**Cause.** Only a location in the body was ever left out of a second try.

**Fix.** The host is tried without the document, and then without any location. Each attempt carries what it leaves out, where the call used to remember only the last host that had refused.

**Test.** `TestEmergencyCallIsNotRefusedForItsLocation`.

**Cost.** Up to two more INVITEs to a host that refuses for another reason with 400 or 513.
