# An outage of 28 s reset a busy connection

**Found by** a model that tested the fixes to connections and had written none of them.

**How it showed.** Two of three servers were frozen while six ends on TCP each exchanged some hundreds of messages a second with the third. After 28 s its kernel gave up two or three of the connections, and those ends did not ring afterwards.
At 1bec263 that took 8 s. With 150 requests a second and no ACKs, none of 15 outages began at such a moment.

**Cause.** The gate drops a segment that acknowledges unmarked input, and no mark is confirmed while the backups are out. With bytes unsent and none in flight, TCP runs its persist timer.
It aborts after `tcp_retries2` tries, which is 15, however long `TCP_USER_TIMEOUT` is. They are at most 2 s apart, and `ss` showed that the peer's retransmissions do not start the count again.

Where the backups went on, the segment reached the shut gate, whose drops are tried again twice a second. That reset connections after 10 s.

**Fix.** While all that a peer lacks is still in the kernel, its tries may be 2 minutes apart. While the gate is shut, the rule for ACKs drops such a segment first, so that the kernel backs off. A confirmed mark has it sent.

**Test.** `TestASegmentThatWaitsForAMarkDoesNotUseUpTheKernelsTries` covers the first half. The script is `test/repro/phones-outage-resets-busy-connection`, and only its `--separate` covers the second.

**Cost.** Such a connection goes on up to 1 s after the outage.

**A second fix.** The 15 tries then lasted some minutes. On a connection without marks, as at a fixed address, they still ran out after 8 s, if the gate had shut on bytes in the kernel. Both were reproduced.
After 7 tries the server now has the kernel count those bytes as sent, in repair mode. They are then retransmitted, which has no such limit.
`TestTheKernelDoesNotRunOutOfTriesInAnOutageOfAnyLength` covers it, with tries 1 s apart in place of minutes. The connection without marks was tried once by hand, with a gate shut for 15 s. Such a connection goes on up to 2 s after the outage.
