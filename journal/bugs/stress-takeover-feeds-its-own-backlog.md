# Survivors stayed overloaded after a takeover, by their own work

**Found by** a model that tested the system at its limits, and had written none of the code.

**How it showed.** Three servers shared one core with a quarter to spare, and one was lost. A typical set-up took 7 to 75 ms before, and 0.15 to 7 s some 20 s after. Calls were lost, and answers waited in a call's inbox for up to 36 s.

**Causes.**

1. [Silent ends were probed without limit](calls-lost-fixed-address-probes-without-limit.md).
2. A late loop gave each call one event in a round. Each step ran the timers, and repeated a request whose answer waited in the same inbox. Each copy brought another answer.
3. A timer that was put off added a tick to the inbox at every step.
4. A message for a call that was not claimed yet read the ledger every 25 ms.

**Fix.** Lateness adds no work.

- No timer of a request fires while events wait that may have come before it. That counts the loop's own queue too (`Loop.Lag`).
- A call works through its inbox when its turn comes, and gets no tick while anything else waits there.
- A look-up waits a quarter of its time so far, and 500 ms at most. That is under 150 reads in a minute, against 1,280 in 32 s. It no longer gives up while the lost owner's calls are still being claimed.

The script, on six cores, in two runs: 18 and 11 ms before the loss, and 13 and 9 ms from 16 to 26 s after it.

**What is left.** Those runs lost 2 and 1 of about 3,000 calls, which belongs to [the open bug of starved clusters](starved-cluster-loses-calls.md). The survivors were behind for about 8 s.
In the one that we read, a carrier's end got its audio back after 5.4 s, and the phone hung up after 6.4 s of silence. The survivors sent about 400 probes a second in that time, which could wait.

**Cost.** A request that really was lost is repeated later, by as much as its call is behind. A message that waits at a third server reaches a late heir up to a quarter later.

**Tests.** `TestNoRequestIsRepeatedWhileItsAnswerMayWait`, `TestALateLoopEmptiesInboxesInTurnsOfBoundedLength`, `TestLagCoversWhatStillWaits` and `TestAMessageWaitsForALateClaimWithoutBurdeningTheLedger`.
