# A resume began a recording's announcement again

**Fixed.**

**How it showed.** In 5 of 1,200 fresh seeds with recorded calls, from 9272000000, two parties did not hear each other for over 5 s. They fail at 5cdc119e too.

**Cause.** An announcement that has not been heard to its end begins again when the recording goes on, since a hold keeps it from the parties. A pause does not, so they heard it nearly twice in a row.

Seed 9272000137 had a second cause. Its carrier muted, and was [tried at another server](../cut-from-one-carrier.md) just before the announcement ended. That move and the return each began it again.

**Fix.** The end of a pause leaves the announcement as it is, and such a trial waits for it to end.

**Test.** `TestAResumeDoesNotBeginTheAnnouncementAgain`, and those seeds.
