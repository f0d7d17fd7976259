# A 302 sent a call out on another tenant's account

**Found by** a model that tested trunks and had written none of the code, and again by one that played carriers.

**How it showed.** Two tenants had accounts at one provider. Its 302 to its own domain sent one tenant's call, 911 too, out under the other's name and token.

**Cause.** Only routes made a trunk a tenant's own. One that was named in an emergency number or a `trunk:` destination passed for nobody's.

**Fix.** Everything that can name a trunk counts, read by the function that also guards deletions. Phones, numbers and groups are decoded only if their bytes contain `trunk:`, since the first redirection after each change runs this on the call loop.
Allowing only the trunks of the tenant's routes would be stricter, but a routing server's carriers are on no route. So a trunk that nothing names is still everybody's.
So is one that a general emergency number names, unless it is on a tenant's route. The first form lacked that, and a tester showed a call to 911 that failed for it (`test/repro/trunks-redirect-refuses-general-emergency-trunk`, `TestARedirectionReachesATrunkThatEverybodysEmergencyNumberHas`).

**Test.** `TestARedirectionReachesNoAccountOfAnotherTenant`. The scripts are `test/repro/trunks-redirect-uses-other-tenants-emergency-account` and `test/repro/field-redirect-takes-neighbours-account`.
