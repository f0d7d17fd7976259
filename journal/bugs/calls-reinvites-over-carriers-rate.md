# A takeover sent a carrier up to twice its rate of re-INVITEs

**Found by** a model that tested calls and had written none of the code.

**How it showed.** With a rate of 2 and four survivors, four left at once. A carrier that challenged each re-INVITE got twice its rate.

**Cause.** Each server had a share of at least one, which went at once. The answer to a challenge took no turn.

**Fix.** Where the rate is below the number of servers, each has its own slot by the clock. A paced re-INVITE that is challenged waits for another turn, though not past its session refresh.

**Test.** `TestARateBelowTheNumberOfServersIsKept` and `TestAChallengedReinviteOfATakeoverWaitsForAnotherTurn`. The script is `test/repro/calls-reinvites-over-carriers-rate`.

**Cost.** A carrier that challenges re-INVITEs takes twice as long to repair, and its answers queue behind the first tries. With a low rate, a server's first turn can be up to one round away, and the slots rely on the servers' clocks agreeing to about 50 ms.
