# 141999 got 404

**Found by** a model that tested the commands and the manual and had written none of the code.

**How it showed.** A British phone that withholds its number by dialling 141 first did not reach 999.

**Cause.** Only codes with `*` or `#` counted as a habit.

**Fix.** The codes of six countries that are digits alone count too, for those countries' tenants, if [nothing else comes before the number](calls-ordinary-number-reaches-emergency.md).

**Test.** `TestEachTenantReachesItsOwnEmergencyService`.
