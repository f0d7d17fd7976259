# A panic button's group waited for ever at a stuck carrier

**Found by** a model that tested the fixes of calls and had written none of them.

**How it showed.** The emergency carrier answered probes, but gave an INVITE only 100 Trying. The group's next member and its `no_answer` were never rung.

**Cause.** [An earlier fix](bug-calls-panic-button-cancelled-in-queue.md) stopped every ring time on the way to the service, and a host that answers probes is never given up.

**Fix.** A branch whose hosts are all overdue has stalled. It is kept, but holds up nothing: ring times apply to the other members again, and the next member or `no_answer` rings beside it. The first answer wins.

**Test.** `TestGroupGoesOnBesideAnEmergencyHostThatIsStuck`, and `test/repro/calls-panic-group-waits-at-stuck-carrier`.

**Cost.** After 45 s in the service's queue, whoever the group names next can take the call, even its voicemail.
