# A busy lamp went dark while its call waited to be claimed

**Found by** a model that tested [the wait for a claim](old-request-follows-the-claim.md), and had written none of it. That fix caused this bug.

**How it showed.** A call's claim waited 1 s for an end on TCP. After 0.3 s a watcher was told that the caller was idle, and then that it was busy.

**Cause.** The heir of the watcher's address had not watched the tenant before, so it knew only the calls that live servers showed. It took 0.3 s for long enough.

**Fix.** An heir reads its inherited subscriptions only once no fenced server is left in the view, which is when all their calls have been claimed, or after 1.7 s.

**Test.** `TestALampStaysLitWhileItsCallWaitsToBeClaimed`. The script is `test/repro/phones-lamp-dark-while-claim-waits`.

**Cost.** Inherited lamps, and their refreshes, wait for a takeover's last claim.
