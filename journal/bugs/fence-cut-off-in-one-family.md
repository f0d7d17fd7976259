# A server that can reach none of its phones on IPv4 is never replaced while one phone on IPv6 answers it, and the other way round

**Open.** Rank 1. No fix has been finished.

**Who found it.** A model that tested takeovers and had written none of it.

**How it showed:** all three calls are silent both ways until the end, 20 s later, and a registered phone does not ring. a keeps both addresses, stays steady and names no trouble. In the control a is replaced, and the audio is back within about a second.

**Cause, as read in the code:** health.Reach has one finding for the whole server. Any answer at any address calls touched, and Probe then drops the silent targets as ends that have gone away (internal/server/health/reach.go). Serving.listen sees nothing either, since the phones' audio still arrives.

**Test.** [The script](../../test/repro/fence-cut-off-in-one-family) has the steps, and is expected to fail.
