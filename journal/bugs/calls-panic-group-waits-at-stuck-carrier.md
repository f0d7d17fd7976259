# A panic button's group waited for ever at a stuck carrier

**Found by** a model that tested the fixes of calls and had written none of them.

**How it showed.** The emergency carrier answered probes, but gave an INVITE only 100 Trying. The group's next member and its `no_answer` were never rung.

**Cause.** [An earlier fix](calls-panic-button-cancelled-in-queue.md) stopped every ring time on the way to the service, and a host that answers probes is never given up.

**Fix.** A service is stuck while all its hosts are overdue. Ring times then apply again, but leave its legs alone: the next member rings beside it, and so does `no_answer` if no host has rung. The first answer wins.

**Test.** `TestGroupGoesOnBesideAnEmergencyHostThatIsStuck`, and `test/repro/calls-panic-group-waits-at-stuck-carrier`.

**Cost.** The next member can then take the call from the service. A stored hunt has one more optional field.
