# A pickup could call the emergency service

**Fixed but for `*82`, which is open.**

**Found by** a model that tested clients and connectors and had written none of them.

**How it showed.** A colleague dialled `*82112` to pick up extension 2112. The carrier got an emergency call to 112.

**Cause.** A star and any two digits pass for a caller-ID code before an emergency number, and a pickup is tried only if routing finds nothing.

**Fix.** `*8` before an extension or group of the tenant is a pickup, as in `*84911`. But `*82` is a real caller-ID code, so `*82112` is the same INVITE whichever is meant. Preferring the pickup [missed emergency calls](bug-calls-unblock-code-misses-emergency.md), and was undone. `*82112#` reaches the service too. `**2112` picks that call up.

**Rejected.** Calling the service if nothing rings there would make every late pickup a false alarm.

**Test.** `TestPickupIsNoEmergencyCallUnlessItBeginsLikeACallerIDCode`, and `test/repro/calls-pickup-dials-emergency`.

**Cost.** None.
