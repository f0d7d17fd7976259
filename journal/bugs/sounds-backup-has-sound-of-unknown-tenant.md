# A backup has the messages of a tenant that was added while it ran, but not the tenant, so after a restore whoever next gets that name hears them

**Open.** Rank 1. No fix has been finished.

**Who found it.** A model that tested the storage of sound and had written none of it.

**How it showed:** the new zeta's token lists the earlier one's message, and downloads it.

**Cause, as read in the code:** internal/records/backup/notes.go, predates leaves out only the notes of a mailbox that was closed and opened again since the backup's provisioning was read. It passes those of a tenant or an extension that this provisioning does not have at all.

**Test.** [The script](../../test/repro/sounds-backup-has-sound-of-unknown-tenant) has the steps, and is expected to fail.
