# A repeated answer undid an UPDATE

**Found by** a model that tested the server with the kinds of input that other servers' operators report and had written none of it.

**How it showed.** A carrier moved its audio by UPDATE while the call rang, and repeated its 183's description in the 200. The call was silent both ways.

**Cause.** Every description in a response was taken as the answer to the first offer.

**Fix.** The INVITE remembers the descriptions that were replaced, and the early dialogs in which the end has made an offer. There, a response that repeats one is ignored. A description that is new is still taken, because ends do move their audio so. The same mistake was in a late ACK, whose answer overrode an UPDATE that had overtaken it.

**Test.** `TestRepeatedAnswerDoesNotUndoAnUpdate` and `TestLateAckDoesNotUndoAnUpdate`. The script is `test/repro/field-old-answer-undoes-update`.

**Cost.** A ringing call stores up to eight more descriptions, and usually none.

Comparing SDP versions was considered and dropped: a ringback server and a gateway have different `o=` lines.
