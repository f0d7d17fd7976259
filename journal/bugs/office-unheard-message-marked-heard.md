# A new message that falls into an outage is marked as heard, and its lamp goes out, though its owner heard none of it

**Open.** Rank 1. No fix has been finished.

**Who found it.** A model that tested the office features and had written none of it.

**How it showed:** none of the message is played, before or after the outage. It is listed as heard, and the lamp is told "Messages-Waiting: no".

**Cause, as read in the code:** internal/call/script/script.go, Unheard restarts only a Play. internal/call/voicemail/listening.go plays a message by a Gather, and takes the end of that for "heard". A sound that is left out because it cannot be loaded, as while S3 is down, probably ends in the same way.

**Test.** [The script](../../test/repro/office-unheard-message-marked-heard) has the steps, and is expected to fail.
