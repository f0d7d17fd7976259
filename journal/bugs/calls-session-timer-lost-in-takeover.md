# A takeover forgot a session refresh that was under way

**Found by** a model that tested the calls and had written none of it.

**How it showed.** A phone on a surviving server refused one refresh, the owner crashed, and no other refresh came. The phone then ended the call.

**Cause.** The timer was cleared when it fired. Only the wish for a re-INVITE was left, and a takeover drops that.

**Fix.** `Timer.Expired` sets the time of the next try as it fires, halfway to the lapse of the session. Only a 2xx starts a new interval. A call that was saved with a cleared timer is refreshed at once.

**Test.** `TestARefreshThatIsUnderWayOutlivesATakeover`. The script is `test/repro/calls-session-timer-lost-in-takeover`.

**Cost.** An end that refuses every refresh gets about ten in an interval, where it got five.
