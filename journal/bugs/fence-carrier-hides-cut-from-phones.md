# A server that is cut off from all its phones is never replaced while a carrier still answers it

**Open.** Rank 1. No fix has been finished.

**Who found it.** A model that tested takeovers and had written none of it.

**How it showed:** all three calls are silent until the end, 20 s later, and a registered phone does not ring. a keeps its address, stays steady and names no trouble. In the control a is replaced, and the audio is back within about a second.

**Cause, as read in the code:** one answer of any end outweighs the silence of all others: Reach.Answered calls touched, which ends the survey, and Probe then drops the silent phones as gone (internal/server/health/targets.go, reach.go). The carrier's audio keeps Serving.listen from noticing (Relay.Silence).

**Test.** [The script](../../test/repro/fence-carrier-hides-cut-from-phones) has the steps, and is expected to fail.
