# A transfer could be made after its phone had given it up

**Fixed.**

**Found by** a model that tried real phones against [the fix for late transfers](../late-transfers.md), and had not written it.

**How it showed.** A phone's server died with the 202 for its REFER, and the outage lasted over 32 s. The phone reported that the transfer had failed. When the cluster was back, it made the transfer.

**Cause.** The cluster asked the phone by a NOTIFY, and withdrew the transfer only if that got 481. baresip answers so. linphone answers 200, just as a phone does that had its 202, and a phone that asked for no NOTIFY gets none.

**Fix.** A transfer is made only if its phone confirmed a NOTIFY within 32 s of the REFER. If it asked for none, it must have been reachable in that time. Otherwise the transfer fails with 503, and the phone keeps its call.

**The price** is that the transfer also fails for a phone that had its 202, if such an outage began before its answer to the NOTIFY was saved. That is a window of about 0.3 s.

**Why no system can avoid both errors.** Take two runs that are the same until the server hands the 202 and the first NOTIFY to the network. In one they arrive, and the phone's answer is lost. In the other they are lost. In both nothing passes for the next 32 s.
The cluster's state is then the same in both. The phone's differs, but a phone that accepts any NOTIFY and any CSeq gives the same response to every request in both. So the cluster acts alike in both, and either makes a transfer that was given up or fails one that was not.
More messages before acting only move the last of them into the same position. Of the two errors, only the second leaves the phone's user with a true report.

| Option | |
|---|---|
| Send a NOTIFY for a subscription that never was, and trust a phone that refuses it | Rejected on paper. A phone may check the id and still keep a subscription whose REFER has timed out. |
| Send a request with a CSeq just below the first NOTIFY's, which only a phone that had that refuses | Rejected on paper. It must precede the re-INVITE that brings the audio back, and many phones accept a stale CSeq. |
| **Fail every transfer that is unconfirmed after 32 s** | Chosen. |

**Tests.** The lab's phone now accepts any NOTIFY, as linphone does, and `TestTransferWhose202WasLostInALongOutageIsNotMade` failed with that alone. `TestNoTransferIsMadeOnceItsPhoneMayHaveGivenItUp` has each kind of phone.
