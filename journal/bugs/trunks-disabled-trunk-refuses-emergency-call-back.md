# A disabled trunk carried a call to 911, and refused the call back

**Found by** a model that tested trunks and had written none of the code.

**How it showed.** The service called the number that it had been shown, and got 503.

**Cause.** Nothing remembered that the trunk had carried an emergency call.

**Fix.** Such a call writes the number that it shows to the root store, beside the call and without waiting. For an hour, disabled trunks take calls to that number, and the trunk registers again. A call with `Priority: psap-callback` (RFC 7090) is always taken. The header alone would not do, since a call from the public network has none.

**Test.** `TestADisabledTrunkTakesTheEmergencyServicesCallBack` and `TestADisabledTrunkHasItsFlowsAndIsRegisteredOnlyForACallBack`. The script is `test/repro/trunks-disabled-trunk-refuses-emergency-call-back`.

**Cost and what is left.** One write for each emergency call on a disabled trunk, at level 5. If the trunk is disabled only after the emergency call, the header alone gets a call back in. A call back is otherwise an ordinary call: it meets the limits, and needs the store.
