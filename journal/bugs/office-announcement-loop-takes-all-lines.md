# A loop through a carrier takes all of a tenant's lines, and bills them, once an announcement is in it

**Open.** Rank 1. No fix has been finished.

**Who found it.** A model that tested the office features and had written none of it.

**How it showed:** 12 calls go out to the mobile, and 11 are answered and stay up. They and the calls that come back hold all 24 lines, and the second customer gets 486. With the default of 100 lines it is 50 calls.

**Cause, as read in the code:** internal/call/loop.go, forwards counts only unanswered legs ("in a loop none ever is" answered). The announcement answers each round before it sends the next, so the count never passes 1.

**Test.** [The script](../../test/repro/office-announcement-loop-takes-all-lines) has the steps, and is expected to fail.
