# While a sync takes 100 ms, a restarted server never gets its fixed address back, so a rolling restart takes one address after another out of use

**Open.** Rank 2. No fix has been finished.

**Who found it.** A model that tested takeovers and had written none of it.

**How it showed:** another server still holds a's address, where it serves nobody. The REGISTER gets no answer, and the phone does not ring. No trouble is named. In the control the address is back about a second after a has joined.

**Cause, as read in the code:** Server.sendHome runs only from Heartbeat's OnQuick, after a write of under 80 ms (internal/server/server.go, health/heartbeat.go). That spares the audio of an address that works, but it is also the only way home for a fixed one, since Plan.Relief passes those over.

**Test.** [The script](../../test/repro/fence-slow-disks-keep-fixed-address-away) has the steps, and is expected to fail.
