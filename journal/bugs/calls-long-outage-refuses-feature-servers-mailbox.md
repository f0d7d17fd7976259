# After a long outage, a waiting caller got 503 in place of the feature server's mailbox

**Fixed.**

**Who found it.** A model that tested clients and connectors and had written none of the code.

**How it showed.** A phone rang through a freeze of 31 s, and its forward led to the feature server's voicemail.

**Cause.** [An earlier fix](calls-forward-dialled-for-gone-caller.md) dials no carrier for such a caller, and took every trunk for a carrier's.

**Fix.** A feature server is none.

**Test.** `TestACallThatRangThroughALongOutageStillReachesAFeatureServersMailbox`, and the script of this name.
