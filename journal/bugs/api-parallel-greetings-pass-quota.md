# Greetings that are uploaded at the same time take a tenant far past its `storage_mb`

**Open.** Rank 3. No fix has been finished.

**Who found it.** A model that tested the API and had written none of it.

**How it showed:** five to eleven are stored, at several times the quota.

**Cause, as read in the code:** operation/admin/mailboxes.go, putGreeting reads what is used before the upload, and the transaction that adds the greeting has no condition on it.

**Test.** [The script](../../test/repro/api-parallel-greetings-pass-quota) has the steps, and is expected to fail.
