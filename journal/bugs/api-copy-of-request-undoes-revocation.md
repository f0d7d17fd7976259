# A late copy of POST /v1/tokens, with the same Idempotency-Key, issues a token again after it was revoked

**Open.** Rank 3. No fix has been finished.

**Who found it.** A model that tested the API and had written none of it.

**How it showed:** the copy gets a second token, which works, and the revoked name is listed again.

**Cause, as read in the code:** operation/admin/issuing.go keeps what it knows of a request only in the token's own entry, which revokeToken deletes.

**Test.** [The script](../../test/repro/api-copy-of-request-undoes-revocation) has the steps, and is expected to fail.
