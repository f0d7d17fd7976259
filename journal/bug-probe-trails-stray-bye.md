# With fixed addresses, a probe can trail the BYE of a dialog that is over

**Open.**

**Found by** a model that ran unseen seeds of the simulation, in harsh seed 20304509. That seed has since come to play differently.

**How it shows.** A leg is cleared while its last probe is on its way to a slow holder. A late 200 of the end's then draws a BYE from another address, which has the probe's CSeq and leaves first. The end answers the probe with 481. No call or bill is harmed.

**Cause.** The BYE for a stray response is made without the leg, and often without the call, so nothing [keeps it in order](bug-sim-request-overtaken.md).

**What was tried.** It waits behind any request that the owner still has. To wait for one that has left, the call would have to stay until each of its holders has confirmed its last request. That was not built.

**Test.** `TestStrayByeWaitsForTheHolderOfTheLastProbe`, under the build tag `open`.
