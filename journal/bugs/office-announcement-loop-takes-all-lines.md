# A loop through a carrier takes all of a tenant's lines, and bills them, once an announcement is in it

**Fixed.**

**Who found it.** A model that tested the office features and had written none of it.

**How it showed.** 12 calls go out to the mobile, and 11 are answered and stay up. They and the calls that come back hold all 24 lines, and the second customer gets 486. With the default of 100 lines it is 50 calls.

**Cause.** internal/call/loop.go, forwards counts only unanswered legs ("in a loop none ever is" answered). The announcement answers each round before it sends the next, so the count never passes 1.

**Fix.** At level 3 the ledger also counts the forwards of callers whom a program has answered, by their two numbers. Past a sixth of the lines, a further such call stays unanswered while one of those forwards rings. In a loop that forward waits for this very call, which gets 482 after 30 s.

**Rejected.** Counting answered forwards against the old limit is simpler, but would refuse the ninth caller of an office whose carrier shows every caller by one number.

**Test.** `TestALoopThroughAnAnnouncementLeavesTheLinesFree`, with `TestABusyForwardAfterAnAnnouncementIsNoLoop` for that office. [The script](../../test/repro/office-announcement-loop-takes-all-lines) has the steps.

**Cost.** A carrier's call to a program has two more counts until it is answered. That office's callers can hear ringing for as long as a forward does.
