# The page said "saved", and there was no mailbox

**Found by** a model that used the page in a real browser, and had written none of the code.

**How it showed.** A mailbox was ticked with an address, a merge came, and the address was emptied.

**Cause.** The merge made the mailbox anew as a mere holder of the address, and such a holder goes with its last value.

**Fix.** An option that the user has turned on stays one through a merge.

**Test.** The case "a merged mailbox" of `TestThePageSavesWhatWasTypedOrPreviewedOrAsks`.
