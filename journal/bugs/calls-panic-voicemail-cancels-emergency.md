# A panic group's voicemail took the call from the emergency service

**Found by** a model that tested the fixes of calls and had written none of them.

**How it showed.** A group of 911 had voicemail as its `no_answer`. That took the call after 8 s if the service was slow to ring, and after 45 s in its queue, whatever `ring_s` said. A group in order inside another group never tried its second number.

**Cause.** The first form of [another fix](calls-panic-group-waits-at-stuck-carrier.md) went on as soon as the hosts were overdue. Where two ring times had run out meanwhile, the outer one acted first.

**Fix.** A group goes on only at its ring time, and to its `no_answer` only while no host has rung. The earlier of two such times acts first.

**Test.** `TestGroupKeepsToAnEmergencyServiceThatRingsWithinItsRingTime` and `TestInnerGroupGoesOnBesideAnEmergencyHostThatIsStuck`. The scripts are `test/repro/calls-panic-voicemail-cancels-emergency` and `calls-panic-inner-group-skips-next-member`.

**Cost.** A service that rings and lives, but never answers, keeps the call from `no_answer`.
