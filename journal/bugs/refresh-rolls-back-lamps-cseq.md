# A lamp stayed wrong after a refresh that changed its subscription

**Found by** a model that read the code while it tested clients, and had written none of it.

**How it showed.** In a test, a phone subscribed again with a new Contact, and the lamp changed while that was stored. The phone ignored the next change.

**Cause.** When the write was done, the subscription went back to a copy from before it, CSeq included. The phone took the next NOTIFYs for old ones.

**Fix.** The subscription keeps its CSeq.

**Test.** `TestLampThatChangesWhileARefreshIsStoredEndsRight`. It was not run on real nodes.

**Cost.** None.
