package voicemail

import (
	"cmp"

	"stayline/internal/ledger/notes"
	"stayline/internal/recording"
	"stayline/internal/sounds"
	"stayline/internal/voicemail/mailbox"
)

// What follows takes any note of a tenant, for backups and for the tenant's deletion.

func fileOf(note notes.Note) *sounds.File {
	return cmp.Or(mailbox.FileOf(note), recording.FileOf(note))
}

func derived(key string) bool { return mailbox.Derived(key) || recording.Derived(key) }

func restore(note notes.Note) notes.Txn {
	if recording.FileOf(note) != nil {
		return recording.Restore(note)
	}
	return mailbox.Restore(note)
}

// Drop deletes a note of a tenant that is gone, and gives up its file.
func Drop(note notes.Note) notes.Txn {
	txn := mailbox.Drop(note)
	if file := recording.FileOf(note); file != nil {
		sounds.Forget(&txn, *file)
	}
	return txn
}
