# A crash resets the connection of a phone that is out of reach for 4 s

**Open** if the phone lacks a message of the lost owner's. Another case is fixed.

**Who found it.** A model that read the journal, and had written none of it.

**How it shows.** A phone on TCP or TLS has yet to acknowledge a lost owner's message, and stays out of reach for 4 s. The heir resets its connection, and it cannot be called until it reconnects.

**Cause.** TCP cannot withdraw bytes that the peer may have. So either the connection is reset, or the claim waits, or [the old owner's request arrives after the claim](old-request-reaches-an-end-late.md).

**What is fixed.**

The 4 s ran while the heir had yet to adopt the connection, which takes a starved one that long. So a phone that was within reach could be reset. The test is `TestAClaimResetsNoConnectionThatOnlyWaitsForItsAdoption`.

**What was tried.** For one release, a phone that lacked only responses or ACKs kept its connection. [That broke P3](old-reply-reaches-an-end-after-the-claim.md), and is undone.

A limit of 30 s was tried too. A phone that was away for 6 s then kept its connection. But one that stayed away left its call without an owner for 30.4 s, and SRTP cannot go on for so long without one. It was not adopted.

**Why no fix keeps every promise.** Take a phone that is away for longer than a claim may wait. The request may be in a buffer on the way to it, and no server can know that. If the connection is kept, the phone's TCP takes those bytes whenever they come, and whatever else we have sent for their offsets.
So the phone obeys the old epoch after the claim, against P3. Other bytes at those offsets would under TLS also use a record number twice. Only the length of the wait can be chosen, and the other end's hang-up waits as long.

An heir that is at its limit on connections resets the excess too. Nothing was tried for that, since its other files are for audio.

**Test.**

    go test -tags open ./internal/sip/transport -run TestAPhoneThatIsBrieflyOutOfReachInATakeoverKeepsItsConnection
