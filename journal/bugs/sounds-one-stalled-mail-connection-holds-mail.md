# Connections on which a mail server never greeted held up all mail

**Fixed.**

**Who found it.** A model that tested the fixes to the storage of sound and had written none of them.

**How it showed.** In [the script](../../test/repro/sounds-one-stalled-mail-connection-holds-mail), no mail had come 78 s after the relay was well again. No release had this bug.

**Cause.** [The fix for a slow server](sounds-slow-mail-server-gets-endless-copies.md) gave the greeting the time that is meant for the final dot.

**Fix.** The wait for a greeting is 45 s, and grows with the message's age to 5 minutes.

**Test.** `TestAServerThatDoesNotGreetIsLeftSoon`.

**Cost.** None.
