# The refusal of a barred forward tells a tenant which foreign numbers the cluster has

**Open.** Rank 3. Refusing both would break forwards that work, and no other fix has been tried.

**Who found it.** A model that tested this part and had written none of it.

**Promise.** V16, as in journal/bugs/api-put-tells-which-numbers-exist.md.

**How it showed.** A tenant that may not call abroad PATCHes a forward: 200 for another tenant's British number, 422 for a free one. `POST /v1/calls` differs in the same way, but there the call really is allowed.

**Cause.** `DeadEnd` in internal/call/routing/deadend.go passes `target.Number != ""` before it asks about barring.

**Test.** [The script](../../test/repro/api-forward-tells-which-numbers-exist) has the steps, and is expected to fail.
