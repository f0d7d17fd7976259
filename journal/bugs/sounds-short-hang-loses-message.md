# A caller hangs up while the disks for sound pause for 6 s, and its message is thrown away or cut short

**Open.** Rank 1. No fix has been finished.

**Who found it.** A model that tested the storage of sound and had written none of it.

**How it showed:** the second caller's message never exists, and the first lacks all that was said from the freeze on. No trouble or log line names a loss.

**Cause, as read in the code:** internal/voicemail/delivery/drafts.go, seal and close. Chunks that stay the same for 1 s after the call's end are taken for all that there are, though the server offers the rest for 10 s. With none, Draft.Close discards the draft, and the chunks that then arrive are deleted.

**Test.** [The script](../../test/repro/sounds-short-hang-loses-message) has the steps, and is expected to fail.
