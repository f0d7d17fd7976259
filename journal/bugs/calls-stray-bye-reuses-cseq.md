# The BYE for a late answer reused a CSeq

**How it showed.** A carrier had two PRACKs, was deaf while the caller cancelled, and answered 70 s later. It got an ACK, and a BYE with the first PRACK's CSeq, which it refused. Its call stayed up.

**Cause.** The call was gone, so the BYE was made from the 200 alone, with the INVITE's number plus one.

**Fix.** That BYE has the highest CSeq that RFC 3261 allows, which no owner reaches. Every server makes the same BYE for every copy of the 200. Keeping ended calls' numbers would need a store that outlives them for an unknown time.

**Why nothing saw it.** The history's checker skipped what came after a leg's end, the lab's ends forgot a dialog as it ended, and the simulation skipped messages of no call. All three now count a number that two requests have, whenever they come.

**Test.** `TestTheByeForAStrayAnswerIsAheadOfAllThatItsDialogCanHaveSent` and `test/repro/calls-stray-bye-reuses-cseq`.
