# A deleted tenant's live calls went on in its namesake

**Found by** reading, after [two bugs of the kind](centre-namesake-hears-former-tenant.md). It was shown only in Go tests.

**How it showed.** A tenant is deleted during a call, and another is given its name.

- The old call rang the namesake's phones from a menu, a transfer, a ring back or a parking slot.
- It took the namesake's slots and left messages in its mailboxes. An owner who was logged in heard the namesake's messages.
- The namesake's lamps showed the old calls, with the caller's number. One that rang also hid the namesake's own calls from `*8`.
- An emergency alert that was still being tried went to the namesake's webhook.

**Cause.** A call knows its tenants by name, and each feature had to remember to ask whether that still meant the same one.

| Option | |
|---|---|
| A check in each feature | That is what had failed. Calls read the directory in about a hundred places. |
| End a tenant's calls when it is deleted | It would cut emergency calls, and a call learns of the deletion only at its next step. |
| An identity for each tenant in place of its name | Every stored call, binding and record would change. |
| **A step gets a directory without the namesake** | Chosen. A new feature needs no code. It costs one look-up a step. |

Contacts, lamps and the alert's webhook are not in the directory, and have a check each. That of lamps needs level 2.

A deletion that is dated over a minute ahead is ignored by calls. A mistake in `former_tenants` would else have hidden a tenant from its own calls.

[A later fix](namesake-shares-lines-and-prompts.md) parted their lines and prompts too.

**Tests.** `TestAFormerTenantsCallReachesNothingOfANamesakes`, `TestANamesakeNeitherSeesNorFindsAFormerTenantsCall` and `TestANamesakeGetsNoAlertOfAFormerTenants`.
