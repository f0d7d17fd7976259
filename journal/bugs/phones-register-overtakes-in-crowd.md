# A REGISTER could overtake an earlier one of the same phone

**Found by** a run of the tests under the race detector on busy cores, in which `TestMessagesArriveInOrderAndBadOnesGet400` failed once.

**How it showed.** The REGISTER with CSeq 42 was handled before that with 33. A phone's earlier request would then be refused as out of order, and "the rest wait in order" (S9) did not hold.

**Cause.** The valve took a turn's work off its queue before doing it. Meanwhile the queue was empty, so a newcomer passed.

**Fix.** Nothing passes until the turn's work is done.

**Test.** `TestNothingPassesWorkThatHasBeenAdmittedAndIsNotDone`.

**Cost.** A newcomer at the end of a crowd can wait one more turn of 5 ms.
