# Retention deleted records that the webhook had refused

**Found by** a model that tested the receivers of records and had written none of it.

**How it showed.** Five records were set aside and passed their retention. Neither `records` nor a backup had them, and a restored cluster never sent them.

**Cause.** Retention took everything before the receiver's place for taken, though that place moves past a record that is set aside.

**Fix.** Retention leaves the records that are set aside. One that an earlier build has deleted can still be resent, but is in no backup.

**Test.** `TestRetentionKeepsWhatIsSetAside`. The script is `test/repro/operator-backup-lacks-refused-records`.

**Cost.** Each round of retention reads those records from the root store, and rests 10 ms for each.
