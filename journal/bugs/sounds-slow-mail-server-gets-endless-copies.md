# A mail server that takes 35 s to accept a mail is sent that mail again and again

**Fixed.**

**Who found it.** A model that tested the storage of sound and had written none of it.

**How it showed.** In [the script](../../test/repro/sounds-slow-mail-server-gets-endless-copies), four copies within 110 s, and the tries go on for five days, which makes about 700. With --greeting no mail ever comes.

**Cause.** A try had to end within its claim of 30 s.

**Fix.** The member renews its claim while it sends, and a mail server has 15 minutes. A round no longer waits for its items. One that is unreadable, cannot be prepared or panics raises the trouble and stops no other; 500 of those used to block the outbox.

**Test.** `TestASlowMailIsSentOnceAndHoldsUpNoOther` and `TestItemsThatAreUnreadableOrPanicHoldUpNoMail`.

**Cost.** A mail server that hangs holds a try for 15 minutes. The trouble shows after one.
