# Of two colleagues who dialled `*8` at once, one got 404 while a call rang on

**Found by** a model that tested calls and had written none of their code.

**How it showed.** Two calls rang, and the pickers got 200 and 404.

**Cause.** Both searches found the call that had rung longest, and the loser gave up.

**Fix.** A pickup by code that cannot have the call which it found searches again after 100 ms. Only a search that finds nothing gives 404.

**Test.** `TestColleaguesWhoPickUpAtOnceEachTakeACallWhileOneRings`, and `test/repro/calls-second-picker-gets-404`.

**Cost.** The loser of the last call gets its 404 after one more search. If the only call that rings can never be taken, as one that has had 250 legs, the picker gets 503 after 10 s.
