# A member's root could lock up for good

**Fixed.**

**How it showed.** The member's tests never finished under the race detector in CI, and we put that down to its slowness. On two cores, two at a time, they all passed in 7 minutes.
So we guessed that three tests with large databases began too late, and split the run. On eight cores each half still had one test that never ended, a different one in each.

**Cause.** Three goroutines in etcd's store waited for each other. A write holds the store's lock for reading, and wants the watchers' lock. A report of progress holds the watchers' lock, and wants the store's for reading.
That is harmless until somebody wants the store's lock for writing, which keeps new readers out. etcd does that only between writes. Our sync of the database, once a second, did it at any time.
The member then applied nothing more, but went on answering greetings and heartbeats. As a leader it would have stopped every write to the root. The detector only widened the window.

**Fix.** The sync goes to the database directly, as etcd's own timer does.

**Test.** `TestSyncingTheDatabaseLocksUpNoWriteOrWatcher`. `scripts/races` now names the tests that run at its time limit.
