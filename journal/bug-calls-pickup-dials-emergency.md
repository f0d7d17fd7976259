# A pickup could call the emergency service

**Found by** a model that tested clients and connectors and had written none of them.

**How it showed.** A colleague dialled `*82112` to pick up extension 2112. The carrier got an emergency call to 112.

**Cause.** A star and any two digits pass for a caller-ID code before an emergency number, and a pickup is tried only if routing finds nothing. `*67` before extension 8911 had the same fault.

**Fix.** One of the server's own codes before an extension or group of the tenant is no such prefix. A tenant with extension 2911 therefore cannot reach 911 as `*82911`.

**Rejected.** Calling the service if nothing rings there would make every late pickup a false alarm.

**Test.** `TestCodeBeforeAnExtensionIsNoEmergencyCall`, and `test/repro/calls-pickup-dials-emergency`.

**Cost.** None.
