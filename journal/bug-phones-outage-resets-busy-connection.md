# An outage of 28 s resets a busy connection

**Found by** a model that tested the fixes to connections and had written none of them.

**How it showed.** Two of three servers were frozen while six ends on TCP each exchanged some hundreds of messages a second with the third. After 28 s its kernel gave up two or three of the connections, and those ends did not ring afterwards.
At 1bec263 that took 8 s. With 150 requests a second and no ACKs, none of 15 outages began at such a moment.

**Cause.** The gate drops a segment that acknowledges unmarked input, and no mark is confirmed while the backups are out. With bytes unsent and none in flight, TCP runs its persist timer.
It aborts after `tcp_retries2` tries, which is 15, however long `TCP_USER_TIMEOUT` is. They are at most 2 s apart, and `ss` showed that the peer's retransmissions do not start the count again.

It is open.

**Test.** The script is `test/repro/phones-outage-resets-busy-connection`.
