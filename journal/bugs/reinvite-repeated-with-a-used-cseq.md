# A re-INVITE was repeated after its end had forgotten it

**Found by** a model that ran whole clusters under a backlog, and had written none of the code.

**How it showed.** Ends got a request again after 32 s, with a CSeq that they had seen.

**Cause.** Every stall and outage gives a request its full time again. An end keeps a transaction for only 32 s, so a later copy is a new request to it. Other requests already went again under a new number, and re-INVITEs did not.

**Fix.** A re-INVITE that is 32 s old gets no more copies. It is acknowledged unseen, and a new one follows, unless the end has ignored it for 8 s since the fault.
Without that exception a vanished end got 32 s more, and its record came late.

**Test.** `TestAReinviteIsNotRepeatedOnceItsEndHasForgottenIt`.
