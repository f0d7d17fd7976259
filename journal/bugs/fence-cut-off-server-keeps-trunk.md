# A cut-off server that has a trunk and few phones is never replaced, so the whole cluster loses that trunk, and 911 fails

**Open.** Rank 1. No fix has been finished.

**Who found it.** A model that tested takeovers and had written none of it.

**How it showed:** the cut-off server keeps its address and stays steady, and no 911 call reaches the carrier. In the control the address moves in about 3 s.

**Cause, as read in the code:** Reach.judgeReach wants three silent ends of a server that relays no call, and takes fewer for phones that were switched off, even when one is a carrier on which every server depends (internal/server/health/reach.go). A server with no phone probes no carrier at all (sampleTargets). choosePins never moves a trunk whose hosts are all down (internal/sip/trunk/pins.go).

**Test.** [The script](../../test/repro/fence-cut-off-server-keeps-trunk) has the steps, and is expected to fail.
