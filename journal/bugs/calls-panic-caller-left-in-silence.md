# A panic button's caller heard nothing once the service had failed

**Found by** a model that tested the fixes of emergency calls and had written none of them. `test/repro/calls-panic-caller-left-in-silence` shows it.

**How it showed.** A group rang 911 and a guard. The carrier played an announcement and refused the call. The guard rang on, and the caller heard no ringing.

**Cause.** An earlier fix let the service's early media pass beside other members. Nothing took its 183 back, since early media had until then always been the only leg's.

**Fix.** The caller gets 180 when the leg that it hears fails while others ring.

**Test.** `TestPanicGroupsCallerHearsRingingAgainOnceTheServiceHasFailed`.

**Cost.** None.
