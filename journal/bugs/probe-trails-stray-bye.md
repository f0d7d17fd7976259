# A probe could trail the BYE of a dialog that was over

**Found by** a model that ran unseen seeds of the simulation, in harsh seed 20304509. That seed has since come to play differently.

**How it showed.** A leg was cleared while its last probe was on its way to a slow holder. A late 200 of the end's then drew a BYE from another address, which had the probe's CSeq and left first. The end answered the probe with 481. No call or bill was harmed.

**Cause.** The BYE for a stray response is made without the leg, and often without the call, so nothing [kept it in order](sim-request-overtaken.md). Once the call has left the store, the server that gets the 200 sends that BYE itself, so floating addresses had the same fault.

**Fix.** The owner remembers each end's last request until a response shows that it has left. While there is such a request, the answer to a stray message waits for its holder, and so does the call's removal from the store.

**Test.** `TestStrayByeWaitsForTheHolderOfTheLastProbe` and `TestCallLeavesTheStoreOnlyAfterItsLastRequest`.

**Cost.** A call that ends with a request unanswered is removed one round trip between servers later, or 1 s later if the holder does not answer. Other calls pay nothing.

**What failed.** The first try had the BYE wait only behind requests that the owner still had.

**A leg that has changed calls.** Seed 8130003424 showed the same for a transfer's target. Its tag names a call that is over, and only the leg itself leads a server from there to its present call. So when it hung up with a probe on the way, its holder answered a late 200 by itself. Such a leg now stays for 1 s, which is as long as the owner waits for a holder.
