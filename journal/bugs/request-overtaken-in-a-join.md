# A probe followed a newer re-INVITE after an attended transfer

**Found by** a model that ran unseen seeds of the simulation, in seed 30342613.

**How it showed.** With fixed addresses, a transfer's target got OPTIONS with a lower CSeq than the re-INVITE before it.

**Cause.** The probe [waited](sim-request-overtaken.md) for the holder of an earlier request, which an outage had kept from answering. Meanwhile its leg moved to another call, whose requests did not wait behind it.

**Fix.** Two calls are not joined while a request of either waits so.

**Test.** The seed, in `TestSeedsThatOnceFailed`. It fails without the fix for as long as no change makes it play differently; no fixed story was found for it.

**Cost.** Such a transfer or pickup is made up to 1 s later.
