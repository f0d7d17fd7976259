# A webhook that serves one request at a time is taken for unreachable

**Found by** a model that tested the fixes to the records and had written none of them.

**How it showed.** A receiver with a listen queue of 5 took 50 ms for each record. Of a backlog of 400, it had 86, 83 and 339 after a minute, with 63, 54 and 365 repeats. c33e5c9 delivered all in 35 and 26 s. With a queue of 128, all came in 21 s, and none twice.

**Cause.** [An earlier fix](bug-records-cut-off-sender-keeps-role.md) gives a packet 3 s to be acknowledged. A kernel whose listen queue is full drops packets too, and the sender opens 32 connections at once. One timeout ends the batch, though other posts succeed. The sender then yields to another member, which does not know what was taken.

It is open.

**Test.** `test/repro/records-serial-webhook-starved`.
