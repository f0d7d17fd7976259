# A refresh of a one-way session was taken for a hold

**Found by** a model that tested the server with the kinds of input that other servers' operators report and had written none of it.

**How it showed.** A caller who listened to a `sendonly` service got music from the first session refresh on.

**Cause.** Any offer that did not receive was a hold.

**Fix.** An end holds from the exchange in which it stops receiving. That may be an answer of its own, as when a takeover's re-INVITE crosses its hold.

**Test.** `TestRefreshOfAOneWaySessionIsNoHold` and `TestHoldThatFirstShowsInAnAnswerIsAHold`. The script is `test/repro/field-refresh-taken-for-hold`.

**Cost.** An end that has never received cannot be put on our music. It is heard until it stops sending.
