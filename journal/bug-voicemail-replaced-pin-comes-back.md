# A PIN that was set by phone comes back after it was replaced

Open. `test/repro/voicemail-replaced-pin-comes-back` shows it.

A PIN that is set by phone is a note in the ledger, with a hash of the provisioned PIN that it replaced (`mailbox.PIN.Over`). It counts
whenever the provisioned PIN has that hash, and provisioning never deletes it. So it only sleeps while another PIN is provisioned.

Offices often give every mailbox the same first PIN, and then this takes plain use:

- An operator resets a PIN that has become known, by way of another PIN and back to the usual one. The known PIN opens the mailbox again.
- A phone is deleted, and its extension goes to a newcomer with the usual PIN. The former owner's PIN opens the mailbox, from outside too
  if a number leads to `*98`, and the newcomer's does not.

`DELETE` on the mailbox, or on its `pin`, avoids both. The count of wrong guesses is tied to the provisioned PIN in the same way.

## What would mend it

Deleting the stale note at the next guess, or in the leader's rounds, misses two changes that follow each other quickly. The directory
has to say *when* a mailbox was given its PIN, as it says when a tenant's name was last deleted, and `Over` has to include that.
Backups and `export --with-secrets` must carry it, or a restore would lose every PIN that was set by phone. The same mark, taken when
the mailbox is created, could keep a former owner's messages and greeting from whoever gets the extension next.
