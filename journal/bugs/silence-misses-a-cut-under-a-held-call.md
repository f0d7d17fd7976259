# `silent_ms` missed a cut uplink under a held or muted call

**Found by** a model that tested the cluster and had written none of it, as a lead.

**How it showed.** All servers lost their uplink for 12 s while a call was on hold. The record had no silence.

**Cause.** A cut that replaces nobody counted only if an end's audio broke off in it, and neither end was sending any.

**Fix.** It also counts if no end of the call on that server may have been heard through it.

**Test.** `TestSilenceCountsACutUnderAHeldCall`.

**Cost.** A cut of SIP alone counts as silence for a call in which nobody sends audio.
