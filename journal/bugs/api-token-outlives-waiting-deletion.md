# A token that was issued while its tenant's deletion waited was not revoked

**Fixed.**

**Who found it.** A model that tested and read this part, and had written none of it.

**How it showed.** It stayed until the next change.

**Cause.** A change listed the tokens before it waited for its turn.

**Fix.** A deletion reads the stored tokens once it is stored, and an issue reads the provisioning once it is stored. The later of the two sees the other.

**Test.** `TestATokenThatIsIssuedWhileItsTenantsDeletionWaitsIsRevoked` covers the deletion's half.
