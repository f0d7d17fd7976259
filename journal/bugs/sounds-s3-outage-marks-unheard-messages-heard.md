# While S3 is down, new messages play as nothing and count as heard, so the lamp goes out for messages that nobody has heard

**Open.** Rank 1. No fix has been finished.

**Who found it.** A model that tested the storage of sound and had written none of it.

**How it showed:** the owner hears "new message from ..." and at once the menu that offers to delete it, with no word of a failure, as for a caller who said nothing. Both messages are then `heard`, and the mailbox has no new ones.

**Cause, as read in the code:** internal/call/voicemail/listening.go, pressed marks the message when its Gather ends. internal/media/playback leaves out a file that it cannot read, and reports the prompt as played.

**Test.** [The script](../../test/repro/sounds-s3-outage-marks-unheard-messages-heard) has the steps, and is expected to fail.
