# A hook that had once failed for long was then waited for too long

**Found by** a model that read the rule for giving an address up, and had not written it.

**How it showed.** Only in a test. A hook failed for a minute while no other server could take its address, and then succeeded. In a later takeover it hung, and the server kept the address where it should have given it up after 3.5 s.

**Cause.** A server waits twice as long as its hook has ever taken, and the minute counted as such a time.

**Fix.** Only a hook that succeeds at its first try sets that time.

**Test.** `TestTheTimeInWhichAHookFailedGivesTheNextNoLonger`.

**Cost.** None.
