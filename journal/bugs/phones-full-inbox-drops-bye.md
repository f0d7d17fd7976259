# A full queue dropped a BYE that had come on a connection

**Found by** a model that read the code for ways to break the promises and had written none of it. It was not seen on real processes.

**How it showed.** With 64 events waiting for a call's save, the next message was dropped. Nobody repeats a message on TCP or TLS, so a BYE was lost, and its call stayed up until a probe found the end gone.

**Cause.** One limit served for what is repeated and for what is not. The news that a flow had failed, and an operator's hang-up, were dropped in the same way.

**Fix.** A call's queue takes datagrams up to 64 events, messages from connections up to 512, and hang-ups and the server's own events up to 576.
A server's own queues had the same fault, also for REGISTER and SUBSCRIBE. When one is full, a message from a connection is now queued all the same, and that connection is not read until it has been handled.

**Test.** `TestACallThatWaitsForItsSaveDropsOnlyWhatIsRepeated` and `TestAFullLoopDropsNothingThatCameOnAConnection`.

**Cost.** A call whose save is stalled can hold nine times as many messages. In deep overload a connection passes one message for each round of the queue, and a drain resets one that waits for over 0.5 s.
