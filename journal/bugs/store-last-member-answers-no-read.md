# The last member answers no read of the ledger

**Found by** a model that tested the store and had written none of it.

**How it showed.** A cluster of one member was moved to another machine, by `members add` and `members remove`. After about one move in six, `registrations`, `calls` and `records` timed out until a restart, while `members list` showed a leader.

**Cause.** The leader confirms reads in rounds, one at a time. Raft ends a round only when a heartbeat is answered. If the only other voter was removed during a round, no answer came, and no election cleared the round either.

**Fix.** Each change of members puts the reads of the round under way back in the queue, and a new round asks the new voters.

**Test.** `TestReadsGoOnWhenTheOnlyOtherVoterIsRemovedBeforeItConfirmsOne`. The script is `test/repro/store-last-member-answers-no-read`.

**Cost.** One more round of heartbeats for each change of members.
