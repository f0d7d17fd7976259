# An heir rang again for a caller who had left

**Found by.** A model that tested faults on the real program, and had written none of the code, found it with `test/repro/outage-heir-rings-again-for-caller-that-left`.

**How it showed.** After an outage of 40 s in which their server was lost, a phone and an outside number rang anew for calls that all had given up.

**Cause.** The heir repeated each INVITE, and only then marked it as a question that must ring nobody.

**Fix.** It marks them first.

**Test.** `TestAnHeirRingsNobodyAnewAfterALongOutage`.
