# A backup had the messages of a tenant that it lacked

**Fixed.**

**Who found it.** A model that tested the storage of sound and had written none of it.

**How it showed.** A tenant was made while a backup ran. After a restore, its messages went to the next tenant of that name.

**Cause.** The provisioning is read first and the notes last, and only the counts of closed mailboxes were compared.

**Fix.** A note is saved only if the backup's provisioning has its tenant and its mailbox. A restore applies the same rule, for files that exist already.

**Test.** `TestOnlyTheProvisioningsOwnSettingsAreLoadedBeforeIt`.

**Cost.** Both commands hold the names of all mailboxes in memory.
