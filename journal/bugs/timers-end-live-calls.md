# Timers ended live calls whose messages still waited

**Found by** reading, after [the same rule](../leads-level-3.md) had been applied to ring times and transactions, and by one run in which a held call fell to 408s.

**Cause.** A call takes no event while it waits for a save. A deadline that passed meanwhile was judged by the clock, though the refresh, answer or report that would have met it was in the call's queue. A stall of over 2 s restarts most timers, which hid this but for shorter ones and for the reports of audio.

**Fix.** Every remaining timer that gives something up is judged as of `TakenUntil`: the session's expiry, an unanswered probe, how long an end has been quiet when a request fails, an emergency host's round, a desk's alert and a supervisor's renewal.

A 408 to a re-INVITE counted as 32 s without a response, though a proxy may give it at once. It now counts as [a 504 does](field-one-504-ends-held-call.md). An end that has really gone behind such a proxy is cleared up to 47 s later, and is billed the same.

**Left alone.** A queue's longest wait is looked at only when a wait, an offer or an announcement ends, and the first two already go by `TakenUntil`. Putting it off as well could offer the caller to an agent with no time left to ring.

**Test.** `TestRefreshThatWaitedComesBeforeTheSessionsExpiry`, `TestAFailedReinviteClearsNoEndWhoseReportsStillWait` and `TestAProxysPassingFailureEndsNoSilentCall`. The first passed without the fix until its stall was made shorter than 2 s.
