# A webhook whose disk was full had sound records set aside

**Found by** a model that tested the clients and had written none of the code. `test/repro/records-webhook-full-disk-sets-aside` shows it.

**How it showed.** The receiver stored 100 of 500 records, and then answered 500 to new ones and 2xx to those that it had. The other 400 were set aside.

**Cause.** A repeat of any record that was taken passed for proof that the receiver worked.

**Fix.** The proof must come from later records: the batch's last, which is now sent alone after all the others are answered, or 64 others. A sender cannot know which records another member has delivered,
so "one that is new to the receiver" would not have done. A refused record that is the newest waits for the next call.

A record can still be set aside in an outage if 64 later ones overtook it just as the disk filled. It is kept, and raises the alert.

**Test.** `TestAReceiverWhoseDiskIsFullHasNothingSetAside`.

**Cost.** One more round trip for each batch.
