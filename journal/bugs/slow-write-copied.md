# A slow write was copied though its leader answered

**Fixed.** A copy has the outcome of the original and changes nothing, but it adds to the load.

**How it showed.** Under the race detector, on four cores, the test failed in about one run in twelve.

**Causes.** One flag stood both for a member at which some request had been slow and for one that was reported dead. So another request's time-out had the next change of the ranking send a copy, and a report of death was ignored while the flag was already set.
A write's own time-out also looked only at the best-ranked member, which a leader is not while it is 50 ms late with anybody's poll. And once the lead had really moved, so that the copy was right.

**What failed.** Letting a leader keep its rank while it is late with a poll left 5 failures in 64 runs. Having the test wait until one member had led for 3 s left 2 in about 30. Each removed only one of the causes.

**Fix.** A member is `shunned` when it is reported dead or replaced, and only that turns waiting requests away from it. An ordinary write asks whether the member that leads still answers, however that ranks.

**Test.** `TestASlowWriteIsCopiedOnlyIfTheLeaderIsGone` now runs on the virtual clock, where no election can come between, and tries each event at 17 instants. Three of its five cases failed before.
