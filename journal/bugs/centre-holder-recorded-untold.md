# A caller who held through the announcement did not hear that it was recorded

**Fixed.**

**Who found it.** A model that tested the contact centre and had written none of it.

**How it showed.** It got no packet of the announcement.

**Cause.** That was played, and counted as heard, while nothing was sent to the caller.

**Fix.** A party that holds stays untold, and the announcement begins anew for it when the recording goes on.

**Test.** `TestACallerWhoHoldsThroughTheAnnouncementHearsItOnResuming`. [The script](../../test/repro/centre-holder-recorded-untold) has the steps.

**Cost.** None.
