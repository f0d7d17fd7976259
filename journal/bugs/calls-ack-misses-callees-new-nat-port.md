# The ACK missed a callee whose NAT port had changed while it rang

**Found by** a model that tested calls and connections, and had written none of the code.

**How it showed.** A phone on UDP got another port from its NAT while it rang, and answered from there. All 11 ACKs went to the old port, so the phone had to hang up the saved call after 32 s.

**Cause.** A leg follows a phone's requests, and reads its registrations when a message of ours has to be repeated. An ACK has no timer of its own, and a response moved nothing.

**Fix.** A phone that repeats its 200 from another port or address, to the same address of ours, is followed there.

**Test.** `TestAckFollowsACalleeWhoseNATPortChangedWhileItRang`, and `test/repro/calls-ack-misses-callees-new-nat-port`.

**Cost.** None. Such a phone has its ACK 0.5 s late.
