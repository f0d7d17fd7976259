# A drain with fixed addresses drops the only ringing call after 6 s, where the promise gives it 20

**Open.** Rank 2. No fix has been finished.

**Who found it.** A model that tested takeovers and had written none of it.

**How it showed:** the address has left a after about 6 s. The answer reaches nobody, and the call fails.

**Cause, as read in the code:** Mover.Lull lets the address go once no more INVITEs are open than it has waited steps of 6 s, so one call gets 6 s and two get 12 (internal/server/holder/ringing.go).

**Test.** [The script](../../test/repro/fence-fixed-drain-drops-ringing-call-early) has the steps, and is expected to fail.
