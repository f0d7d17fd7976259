# An emergency call with an unreadable offer is cut off at the answer

**Found by** a model that tested calls and carriers and had written none of the code.

**How it showed.** A phone dialled 911 with its SDP in a multipart body that was compressed, or had an unquoted `=` in its boundary. Both ends got BYE right after the caller's ACK. At c33e5c9 the phone got 415, and connected with plain SDP.

**Cause.** `call/admit.go` takes every 415 of an emergency call for an INVITE without an offer. The phone had made one, so its ACK has no answer, and `Incoming.acked` ends the call.

It is open.

**Test.** The script is `test/repro/calls-emergency-unread-offer-dropped-at-answer`.
