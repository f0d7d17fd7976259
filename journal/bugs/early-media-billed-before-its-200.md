# A caller with early media was billed before it had its 200

**Fixed** where the 200 leaves just as a fault ends.

**Found by** a tester, in the lab.

**How it showed.** Two callers were billed from the end of an outage, 1.6 and 3.5 s before they had their 200.

**Cause.** Early media counted as a sign of the answer, even if copies of the 200 were lost. The two delays fit its third and fourth copies. That is an inference: I did not have the run, and did not repeat it.

**Fix.** If the 200 left within a second of a fault's end, the caller's ACK dates the answer. A caller that holds its ACK back gains at most 5 s.

**What failed.** I first preferred the ACK after any fault, and at any owner. About a dozen seeds were then up to 4.8 s short. In the one that I read, an heir that had not seen the ACK took a later message for it.

**Test.** `TestCallerWithEarlyMediaIsBilledFromItsAckAfterAFault`.
