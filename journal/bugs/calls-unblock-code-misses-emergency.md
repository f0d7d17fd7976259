# An emergency number behind a caller-ID code was missed

**Found by** a model that tested the fixes of calls and had written none of them.

**How it showed.** In a tenant with extensions 2911 and 1911, `*82911` got 404 and `*671911` rang the extension.

**Cause.** The first form of [another fix](calls-pickup-dials-emergency.md) preferred an extension behind any of our codes.

**Fix.** A caller-ID code before an emergency number always reaches the service.

**Test.** `TestPickupIsNoEmergencyCallUnlessItBeginsLikeACallerIDCode`, and `test/repro/calls-unblock-code-misses-emergency`.

**Cost.** `*82911` has both meanings, so its caller [is asked](calls-pickup-dials-emergency.md), and reaches the service after about 5 s.
