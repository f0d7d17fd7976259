# A phone is taken for another tenant's feature server

**Found by** a model that tested the fixes to phones and connections and had written none of them.

**How it showed.** A TCP phone shared its public address with a feature server that serves only another tenant. On a new connection, before its next REGISTER, its call got 403 and no challenge. A build of bca1341 challenges it and connects the call.

**Cause.** `fromFeatureServer` in `internal/sip/auth/trunks.go` does not ask whether the server serves the claimed phone's tenant. [The fix that added it](trunks-tcp-feature-server-challenged.md) accepts its cost because the address could already act for the tenant, which is not so here.

**Fix.** Only a server that serves the claimed phone's tenant is believed.

**Test.** `TestAPhoneIsNotTakenForAnotherTenantsFeatureServer`. The script is `test/repro/phones-taken-for-other-tenants-feature-server`.
