# INVITEs that a carrier's kernel had held through an outage rang 35 s late

**Found by** a model that tested the cluster with a recorded load and had written none of it.

**How it showed.** The store was down for 38 s. Of four INVITEs that a carrier sent over TCP and gave up, three rang their phones afterwards.

**Cause.** No ACK leaves in an outage, so the carrier's kernel sent nothing after the first. The rest arrived when it was over, and were dated from then.

**Fix.** If bytes came on a connection in an outage, a new call that comes on it in the second after that is dated from those bytes (`sip/transport/outage.go`). It is taken for 10 s old at most, so that an emergency call goes through.

**Test.** `TestAnInviteThatFollowsAnOutageIsAsOldAsWhatWentUnacknowledgedInIt`. The script is `test/repro/history-old-invite-rings-over-tcp`.

**Cost.** On such a connection, a call that was placed in the last 3 s of a longer outage, or the second after it, gets 503 although it is fresh. A phone that answers a new challenge [no longer does](phones-fresh-call-refused-after-outage.md), nor does [a call with a Date](undated-call-refused-after-outage.md).

**What is left.** A sender that was itself cut off shows nothing of how long its bytes have waited.
