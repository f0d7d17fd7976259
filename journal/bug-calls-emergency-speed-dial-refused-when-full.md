# A full server refused an extension that leads to 911

**Found by** a model that tested the cluster with a recorded load and had written none of it.

**How it showed.** With every server at its `max_calls`, 911 was connected, but a group whose member is 911 got 503.

**Cause.** `routing.IsEmergency`, which admission asks, looks only at the digits that were dialled.

It is open.

**Test.** `test/repro/calls-emergency-speed-dial-refused-when-full`.
