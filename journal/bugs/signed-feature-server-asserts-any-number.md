# A feature server asserted any number by sending any `Identity`

**Fixed.**

**Who found it.** A model that tested and read this part, and had written none of it.

**How it showed.** With `Identity: x`, its own `P-Asserted-Identity` went to the carrier in place of the tenant's, and the call was not signed.

**Cause.** `signatureIn` took every trunk for a carrier whose call is being forwarded.

**Fix.** Only a carrier's signature goes on. A feature server is never sent one, so it has none to bring back.

**Test.** `TestAFeatureServersIdentityAssertsNothing`.

**Cost.** A feature server can no longer sign calls itself. Use `sign` on the carrier's trunk, or an outside signer.
