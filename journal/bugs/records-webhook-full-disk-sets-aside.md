# A webhook whose disk was full had sound records set aside

**Found by** a model that tested the clients and had written none of the code. `test/repro/records-webhook-full-disk-sets-aside` shows it.

**How it showed.** The receiver stored 100 of 500 records, and then answered 500 to new ones and 2xx to those that it had. The other 400 were set aside.

**Cause.** A repeat of any record that was taken passed for proof that the receiver worked.

**Fix.** The only proof is now the batch's last record, which is sent alone after all the others are answered. A sender cannot know which records another member has delivered, so "one that is new to the receiver" would not have done.
A refused record that is the newest waits for the next call. So that a full batch with bad records at both ends does not stay stuck, a batch has 900 records, and one more after each failure, up to 1,000.

A first version also took 64 later records for proof. The script still had 22 set aside, which had been overtaken by that many.

**Test.** `TestAReceiverWhoseDiskIsFullHasNothingSetAside` and `TestBadRecordsAtBothEndsOfABatchHoldUpNoOthers`.

**Cost.** One more round trip for each batch.
