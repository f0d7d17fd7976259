# While S3 is down, a mailbox with a greeting of its own says nothing at all before its tone

**Open.** Rank 3. No fix has been finished.

**Who found it.** A model that tested the storage of sound and had written none of it.

**How it showed:** the call is answered with 4 s of silence and then a bare tone. Nothing says whose mailbox it is, or that it is one.

**Cause, as read in the code:** internal/call/voicemail/deposit.go, greetingOf names only the file, and internal/media/playback leaves out a file that it cannot read. internal/sounds/keeper/move.go moves greetings too, and no node keeps a copy.

**Test.** [The script](../../test/repro/sounds-s3-outage-leaves-out-greeting) has the steps, and is expected to fail.
