# A crash resets the connection of a phone that is out of reach for 4 s

**Open.**

**Who found it.** A model that read the journal, and had written none of it.

**How it shows.** A phone on TCP or TLS has yet to acknowledge a lost owner's message, and stays out of reach for 4 s. The heir resets its connection, and it cannot be called until it reconnects.

**Cause.** TCP cannot withdraw bytes that the peer may have. So either the connection is reset, or the claim waits, or [the old owner's request arrives after the claim](old-request-reaches-an-end-late.md).

**What was tried.** A limit of 30 s. A phone that was away for 6 s then kept its connection. But one that stayed away left its call without an owner for 30.4 s, and SRTP cannot go on for so long without one. It was not adopted.

An heir that is at its limit on connections resets the excess too. Nothing was tried for that, since its other files are for audio.

**Test.**

    go test -tags open ./internal/sip/transport -run TestAPhoneThatIsBrieflyOutOfReachInATakeoverKeepsItsConnection
