# A deletion's warnings named other tenants

**Found by** a model that tested the API and had written none of the code.

**How it showed.** A tenant that deletes one of its own phones is told other tenants' names, extensions and public numbers.

**Cause.** provision/directory/callback.go, Snapshot.warnings takes every tenant once a change deletes anything; operation/admin/changes.go, apply passes the Diff on whatever the token.

**Fix.** An answer to a tenant's token holds only what is that tenant's.

**Test.** `TestNoAnswerToATenantNamesAnother`. The script is `test/repro/api-delete-shows-other-tenants`.
