# Seven smaller faults of sound, lamps and receivers

**Fixed.**

**Who found them.** Models that read the code and had written none of it. One saw the first. The others were shown only by their tests.

| How it showed, and why | Fix | Test |
|---|---|---|
| `restore` just after founding failed, since a member had not opened its folder of sound yet. | A request waits up to 4 s for that. | Every start of a member in the tests of `internal/voicemail` |
| Recorders stored an end mark below level 3. | They leave it out there. | `TestNoEndMarkIsStoredBelowLevelThree` |
| A closed mailbox's lamp stayed lit, since nothing changed in the ledger. | The leader has its phones told. | `TestTheLampOfAClosedMailboxIsTold` |
| Hold music was first decoded under the lock that all music needs. | It is decoded before. | `TestMusicIsFirstLoadedWithoutTheRelaysLock` |
| Chunks were synced one call at a time, so a round over 400 calls could take 16 s. | 64 are synced together. | `TestTheChunksOfManyCallsAreSyncedInFewTurns` |
| Eight long recordings were read at once, and on a slow link could all time out. | Each member reads one long one at a time. | `TestLongRecordingsThatEndTogetherAreFinishedOverASlowLink` |
| A database that slowed to 1 s a row got none for 155 s, since transactions shrank only after the longest time-out. | They shrink at each failure, which makes that 35 s. They grow again if their cost does not depend on their size. | `TestRowsSoonGoAgainToADatabaseThatHasSlowed` |

**Cost.** Until an upgrade is finished, a recording, or a message whose caller hung up, is listed after about 12 s.
