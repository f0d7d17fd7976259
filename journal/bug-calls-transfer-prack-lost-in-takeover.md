# A transfer's target got no PRACK after a crash

**Found by** a model that tested the cluster with a recorded load and had written none of it.

**How it showed.** A transfer's target had sent 183, 180 and 181 reliably when the owner was killed, 7 s later. Its next 183 got no PRACK, so it could not answer, and the transfer failed.

**Cause.** A reliable response without SDP asks for no save, so the stored RSeq was 1. The heir takes only the response with the next number.

It is open.

**Test.** `test/repro/calls-transfer-prack-lost-in-takeover`.
