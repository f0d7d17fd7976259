# A feature server's call to its tenant's emergency number was taken for an ordinary one

**Found by** a model that tested calls and had written none of the code.

**How it showed.** With 911 listed for a tenant or a country, a feature server's call to it got 503 from a full server, and while the store took no writes.

**Cause.** The edge had a routing of its own, which found the tenant only by the domain in From.

**Fix.** `call.IsEmergency` takes the authenticated caller, and uses the function that routes the call.

**Test.** `TestAFeatureServersCallToItsTenantsEmergencyNumberDoesNotWait`. The script is `test/repro/calls-tenants-own-emergency-number-refused-for-pbx`.
