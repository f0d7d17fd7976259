# Ordinary Irish and French numbers reached the emergency service

**Found by** a model that tested the fixes of emergency calls and had written none of the code.

**How it showed.** 091 410999 reached 999, and 09 36 51 01 12 reached 112. No release had this.

**Cause.** [The fix for 141999](british-141-misses-emergency.md) took a code of digits wherever `*67` may stand. With two digits for an outside line and the national prefix, that is as long as a real number.

**Fix.** Such a code counts only if it is all that comes before the emergency number.

**Test.** `TestEachTenantReachesItsOwnEmergencyService`. The script is `test/repro/calls-ordinary-number-reaches-emergency`.

**Cost.** 9141999, with a digit for an outside line as well, does not reach the emergency service, as in every release. It has the length of a local number.
