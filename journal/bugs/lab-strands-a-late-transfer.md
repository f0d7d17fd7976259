# The lab never hung up a call whose transfer was made just as its phone gave up

**Found by** the lab, in `outage-at-peak`, seed 950181, at full size. The fault was the lab's own.

**How it showed.** Two ends were stuck, and their call had no record.

**Cause.** A REFER waited through the outage. The cluster made the attended transfer at 50.56 s, and the transferor gave up at 50.68 s, before it had the NOTIFY of the result. It hung up both its calls, and the lab took both for over.
The other two ends talked until the end of the run: each accepted about 4,000 packets. The consultation's record said `transferred`. So the cluster had done what it was asked.

**Fix.** An attended transfer that is given up without a result stays in doubt. If the two other ends hear each other, or the cluster hangs up on the transferor, the call goes on between them. It is then judged like any other,
and its bill is held to their hang-up. Two ends that hear nothing and get no BYE still count as stuck. The target of a blind transfer that was given up now declines, where it used to ring on.

**Test.** `TestAttendedTransferThatIsMadeAfterItWasGivenUpGoesOnUntilItsEndsHangUp` covers the cluster's BYE to the transferor. The ends' hearing each other has no Go test. A build whose transferors give up within 20 ms ran a cut-down `outage-at-peak`. Without the fix it had 30 stuck ends or calls, 21 lost calls and 22 wrong bills.
With it one call was stuck: the blind target that rang on, which was mended next. It then passed.
At first that target declined whenever its transfer was over, which would have hidden a missing CANCEL. A second reader found that, and it now declines only if the transferor gave up.

**Cost.** None to the product. The lab looks at a transfer in doubt ten times a second, and logs its call only once that is settled.
