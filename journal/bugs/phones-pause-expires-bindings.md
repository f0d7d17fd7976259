# A paused server deleted its registrations as it woke

**Found by** a model that tested the phones' side of the server and had written none of it.

**How it showed.** Two of three machines were paused for 34 s, so nobody was fenced and no phone could refresh. On waking, the paused servers removed their phones' 30 s bindings, and callers got 480.

**Cause.** The registrar counted an outage from a poll that was sent and not answered. A paused server sends none.

**Fix.** An outage counts from the moment when the next poll was due, whether or not it was sent.

**Test.** `TestABindingOutlivesAPauseOfItsServerAtAnyMoment`. The script is `test/repro/phones-pause-expires-bindings`.

**Cost.** After a pause of over 2 s, a phone that has gone is listed for one more interval.
