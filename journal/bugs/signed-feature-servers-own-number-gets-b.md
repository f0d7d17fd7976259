# A feature server that shows one of its tenant's numbers is signed B, and for another number

**Open.** Rank 3. No fix has been finished.

**Who found it.** A model that tested signed calls and had written none of it.

**How it showed:** attestation B, so the callee's phone shows no tick.

**Cause, as read in the code:** routing.Present (internal/call/routing/party.go) asserts the tenant's caller_id for any public number that a feature server shows, and presentation.claims (internal/call/signing.go) wants the two to be equal, not only both the tenant's.

**Test.** [The script](../../test/repro/signed-feature-servers-own-number-gets-b) has the steps, and is expected to fail.
