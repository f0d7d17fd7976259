# The lab's judge took the speech of supervised calls for missing from their recordings

**Fixed.**

**Who found it.** A model that ran a contact centre in two sites, with recording, parking, transfers and supervisors together.

**How it showed.** Recordings seemed to lack up to 57 s, some with no gap listed and one before any fault. A copy with 110 calls and more supervisors showed 75 s, and 27 wrong recordings.

**Cause.** The recordings were whole, and the judge was wrong in three ways.

- The ends of a supervised call send marks in place of stamps, and the judge looked only for stamps. Each of the twelve longest holes began with a supervisor and lasted to the call's end.
- A simulated browser counts packets as sent while its handshake is still under way. That made holes of up to 1.06 s.
- Whoever retrieves a parked call talks in that call's recording, and the judge wanted a second file.

**Fix.** The lab finds the marks in a file, and holds them to the same limits as stamps. It excuses exactly the packets that a browser could not send. A recorded phone that retrieves a call now makes the parked call's file due. The same scenario and seed then passed, with a worst hole of 772 ms.

**Test.** `TestARecordingNeedsNoStampThatWasNeverSent` and `TestMarksAreFoundInARecordingWhereverItsPacketsBegin`. `TestEveryFigureCanFail` has two supervised calls with real holes.

**Cost.** None.
