# A new phone inherited a deleted agent's logout

**Fixed.**

**Who found it.** A model that tested the API and had written none of it.

**How it showed.** A new queue never rang the new phone at that extension.

**Cause.** A status is a note under the tenant and extension, which the phone's deletion left.

**Fix.** Before a change adds a phone, it deletes [what an earlier agent left there](../names-used-again.md).

**Test.** `TestANewPhoneInheritsNoStatus`.

**Cost.** Such a change reads the ledger once for each of its tenants, and fails if the ledger does not answer.
