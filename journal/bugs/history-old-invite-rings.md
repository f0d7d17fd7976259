# INVITEs that their callers had given up rang after an outage

**Found by** a model that tested the cluster with a recorded load and had written none of it.

**How it showed.** Two nodes froze for 37 s. The INVITEs in their sockets rang a phone and dialled a carrier 36 s late.

**Cause.** A message was dated when it was read.

**Fix.** It is dated from its arrival at the machine (`sip/transport/stamps.go`). A datagram has the kernel's stamp, which is corrected if the wall clock was set while it waited.
For a connection the kernel keeps only the time of the newest bytes. So after a pause of the process, the last message gets that time, and those before it the start of the pause.
An emergency call had no limit at all, and now has its caller's 32 s.

**Test.** `TestAMessageIsDatedFromItsArrivalAtTheMachine` and `TestAStepOfTheWallClockMakesNoDatagramOlder`. The script is `test/repro/history-old-invite-rings`.

**Cost.** Each datagram is read with `recvmsg` and two more readings of a clock, and each read of a connection takes a mutex. After a freeze of over 4 s, an INVITE on a busy connection may get 503 although it is younger.

**What is left.** A machine that is paused as a whole stamps what its hypervisor held at the thaw. Nor does anything date bytes that a sender's TCP held back.
