# A feature server that shows one of its tenant's numbers is signed B, and for another number

**Fixed.**

**Who found it.** A model that tested signed calls and had written none of it.

**How it showed.** attestation B, so the callee's phone shows no tick.

**Cause.** routing.Present (internal/call/routing/party.go) asserts the tenant's caller_id for any public number that a feature server shows, and presentation.claims (internal/call/signing.go) wants the two to be equal, not only both the tenant's.

**Fix.** A feature server that shows a number of its own tenant has that number asserted, as a phone does.

**Test.** `TestAFeatureServerAssertsOnlyItsTenantsNumbers`. [The script](../../test/repro/signed-feature-servers-own-number-gets-b) has the steps.
