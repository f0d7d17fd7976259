# A server with the audio engine `sockets` is chosen as a standby though it cannot be one, so an address has none while another server could

**Open.** Rank 2. No fix has been finished.

**Who found it.** A model that tested takeovers and had written none of it.

**How it showed:** nobody stands in, and the call is silent for seconds, until the fence is written. In the control the silence is about 0.2 s.

**Cause, as read in the code:** Plan.Standbys does not know a server's engine (internal/server/plan/standbys.go). Keeper.Take ignores each offer, and Holder.staff offers the copy to the same server again (internal/server/standby).

**Test.** [The script](../../test/repro/fence-standby-that-cannot-stand-in) has the steps, and is expected to fail.
