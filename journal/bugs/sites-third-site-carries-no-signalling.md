# With three sites that all run a server, a cut between two of them refuses every new call across it, and 911 fails

**Open.** Rank 1. No fix has been finished.

**Who found it.** A model that tested sites and had written none of it.

**How it showed:** nobody is replaced, and a call that was up keeps its audio. The new call gets 503, and 911 does not reach the carrier. In the control both work.

**Cause, as read in the code:** View.Transits names only members that run no server (internal/cluster/place.go), so outbox.dial finds no way round (internal/cluster/peer/link/link.go); a third server passes on only audio and hang-ups. withoutCutSubnets keeps the cut from being mended by a fence.

**Test.** [The script](../../test/repro/sites-third-site-carries-no-signalling) has the steps, and is expected to fail.
