# A muted carrier that did not follow a new description lost its audio

**Fixed** before any release.

**Who found it.** A model that tested fresh fixes, and had written none of them.

**How it showed.** After a mute of 6 s and two re-INVITEs, a carrier that latches, or that keeps its first address, was never heard again.

**Cause.** A regression of [trying a silent carrier at another server](../cut-from-one-carrier.md). Its old anchor was dropped for being silent, and it returned to another port.

**Fix.** Both anchors receive until the end is heard at the one that it was last told, and it returns to the same port. That state is stored, so an heir keeps both too. A carrier that ignores the re-INVITE stays where it is, and is no longer cleared for that.

**Test.** `TestAMutedCarrierIsHeardAtEitherAnchorOfItsTrial` and [the script](../../test/repro/trunks-muted-carrier-loses-audio-in-move)
