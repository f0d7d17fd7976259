# A mail server that takes 35 s to accept a mail is sent that mail again and again

**Open.** Rank 2. No fix has been finished.

**Who found it.** A model that tested the storage of sound and had written none of it.

**How it showed:** four copies within 110 s, and the tries go on for five days, which makes about 700. With --greeting no mail ever comes.

**Cause, as read in the code:** internal/voicemail/delivery/sender.go, try gives the whole session 25 s and a quarter of the message's length, so that it ends within the claim, and never longer at a later try. internal/voicemail/email/email.go then closes the connection.

**Test.** [The script](../../test/repro/sounds-slow-mail-server-gets-endless-copies) has the steps, and is expected to fail.
