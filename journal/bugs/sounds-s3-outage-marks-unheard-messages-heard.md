# While S3 is down, new messages play as nothing and count as heard, so the lamp goes out for messages that nobody has heard

**Fixed.**

**Who found it.** A model that tested the storage of sound and had written none of it.

**How it showed.** In [the script](../../test/repro/sounds-s3-outage-marks-unheard-messages-heard), the owner hears "new message from ..." and at once the menu that offers to delete it, with no word of a failure, as for a caller who said nothing. Both messages are then `heard`, and the mailbox has no new ones.

**Cause.** An anchor left out a file that it could not read, and reported the prompt as played.

**Fix.** The report says that a file was left out. The owner then hears that the message cannot be played at the moment, and it stays new.

**Test.** `TestAMessageThatCannotBePlayedStaysNew` and `TestAReportSaysThatAFileWasLeftOut`.

**Cost.** A new field in an anchor's report, which a server of the last release neither sends nor reads.
