# An emergency call through a group was cancelled in the service's queue

**Found by** a model that tested calls and connections, and had written none of the code.

**How it showed.** A panic button dialled a group whose member was 911. The service played its queue's announcement, and got CANCEL after 60 s, or after 20 s in a group in order. Such a call was also refused with 415 for a location without SDP, and with 403 under `require_encryption`.

**Cause.** The hunt applied the group's ring time to everything below it. The checks of the first INVITE looked only at its first target, where admission follows groups and forwards.

**Fix.** No ring time runs out on the way to an emergency service that is being tried. If that fails, the ring time applies again. The checks use admission's `routing.IsEmergency`.
Two more rules had the same gap, and now count a call with a leg to the service: the limit on a carrier's inbound calls, and the wait for a ringing caller whose connection has failed. They were found by reading.

The new tests showed one more fault. If the group also rang the front desk, the desk's MESSAGE could leave before the call's first save. It now waits for that.

**Test.** `TestEmergencyCallThroughAGroupOutlastsItsRingTime`, `TestGroupStopsRingingOnceItsEmergencyMemberHasFailed`, `TestEmergencyCallThroughAGroupIsNotRefusedForItsBodyOrEncryption`, and `test/repro/calls-panic-button-cancelled-in-queue`.

**Cost.** A group's `no_answer` or next member waited until the service had failed, which [was a bug too](calls-panic-group-waits-at-stuck-carrier.md). No format changes.
