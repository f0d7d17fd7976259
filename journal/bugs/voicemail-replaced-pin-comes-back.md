# A PIN that was set by phone comes back after it was replaced

Fixed. `test/repro/voicemail-replaced-pin-comes-back` showed it. This is how it was.

A PIN that is set by phone is a note in the ledger, with a hash of the provisioned PIN that it replaced (`mailbox.PIN.Over`). It counts
whenever the provisioned PIN has that hash, and provisioning never deletes it. So it only sleeps while another PIN is provisioned.

Offices often give every mailbox the same first PIN, and then this takes plain use:

- An operator resets a PIN that has become known, by way of another PIN and back to the usual one. The known PIN opens the mailbox again.
- A phone is deleted, and its extension goes to a newcomer with the usual PIN. The former owner's PIN opens the mailbox, from outside too
  if a number leads to `*98`, and the newcomer's does not.

The count of wrong guesses was tied to the provisioned PIN in the same way. The newcomer also got the former owner's messages and greeting.

## The fix

The directory counts, for each extension, the mailboxes that were closed and the changes of the provisioned PIN (`FormerMailbox`).
The first count is part of the keys of a mailbox's notes, and the second is part of `Over`. So phones, lamps and counts need no filter:
the next mailbox is other notes. Mail and a tenant's token ask `Box.Closed`, and a call inside a mailbox ends once that is closed. Complete exports and backups carry the counts, which only grow.

- Deleting the stale note at the next guess, or in the leader's rounds, misses two changes that follow each other quickly.
- Times in the phone's `voicemail` would have to be hidden from listings, kept through each PUT and refused from tenants, and they depend on clocks.
- Deleting the messages with the phone would let a mistaken `--prune` destroy them.

## What is left

These come from reading the code, and have no test.

- Closing a mailbox sends no NOTIFY, so a lamp that is lit stays so until the phone next asks or a message comes.
- A mailbox that is closed by mistake cannot be opened again. The operator can download its messages, but not its greeting.
