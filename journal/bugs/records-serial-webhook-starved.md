# A webhook that serves one request at a time is taken for unreachable

**Found by** a model that tested the fixes to the records and had written none of them.

**How it showed.** A receiver with a listen queue of 5 took 50 ms for each record. Of a backlog of 400, it had 86, 83 and 339 after a minute, with 63, 54 and 365 repeats. c33e5c9 delivered all in 35 and 26 s. With a queue of 128, all came in 21 s, and none twice.

**Cause.** [An earlier fix](records-cut-off-sender-keeps-role.md) gives a packet 3 s to be acknowledged. A kernel whose listen queue is full drops packets too, and the sender opens 32 connections at once. One timeout ends the batch, though other posts succeed. The sender then yields to another member, which does not know what was taken.

**Fix.** A request whose packets were dropped is tried again, as long as the receiver has answered another of its batch in the last 15 s. The 400 records now come in 21 s, and none twice. The first attempt asked for an answer since that request began, and failed 2 of 6 runs against a real queue of one. A sender that is cut off in the middle of a batch yields up to 15 s later.

**Test.** `TestAReceiverWithAFullQueueIsNotTakenForUnreachable`. The script is `test/repro/records-serial-webhook-starved`.
