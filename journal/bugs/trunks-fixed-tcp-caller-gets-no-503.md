# A carrier on TCP got no 503 for a call that rang when its fixed address died

**Found by** a model that tested calls and connections, and had written none of the code.

**How it showed.** A trunk that registers over TCP had a call ringing when its server lost power. The phone got CANCEL and the trunk registered from its new address, but the carrier never got a final response. Over UDP it got 503.

**Cause.** The leg looked for a new way once, after 100 ms, while the trunk was still moving. Only a request that is sent from an address that is gone began the next look. A response did not.

**Fix.** A look that finds no way sets the time of the next one, whatever is waiting to be sent.

**Test.** `TestARingingCarrierOnAConnectionIsRefusedOnceItsTrunkHasMoved`, and `test/repro/trunks-fixed-tcp-caller-gets-no-503`.

**Cost.** None.
