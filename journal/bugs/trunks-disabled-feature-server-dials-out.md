# A disabled feature server dialled out by claiming to be a call back

**Found by** a model that tested the fixes of emergency calls and had written none of the code.

**How it showed.** With `Priority: psap-callback`, a feature server on a disabled trunk made a paid outside call. No release had this.

**Cause.** [The fix for the call back](trunks-disabled-trunk-refuses-emergency-call-back.md) believed the header on any trunk. A carrier reaches only the cluster's own numbers, but a feature server dials anything.

**Fix.** No call of a feature server counts as a call back.

**Test.** `TestADisabledFeatureServerCannotPassForACallBack`. The script is `test/repro/trunks-disabled-feature-server-dials-out`.
