# An address that was deleted again and again drew re-INVITEs

**Found by** a model that tested [the account of missing addresses](expired-address-bills-late-bye.md), and had written none of it. That fix caused this bug.

**How it showed.** An address was deleted every 0.15 s, and put back within milliseconds each time. A phone on hold got 16 to 20 re-INVITEs and 28 OPTIONS in 5 s.

**Cause.** Absences under 0.2 s apart were joined, so that a short one would not hide a long one before that was read. The result counted the time in which the address was there, and the calls were told each time that it grew.

**Fix.** Two absences are joined only if the address was back for less time than it was then away. Otherwise a short one leaves a longer one in place for 0.2 s.

**Test.** Two cases of `TestTheTimeInWhichAnAddressWasMissing`. With the fix, `test/repro/phones-address-deleted-often-draws-reinvites` counted no request.

**Cost.** None in speed, availability or format.
