package mailbox

import (
	"strings"

	"stayline/internal/ledger/notes"
	"stayline/internal/sounds"
)

// What follows takes any note of a tenant, for backups and for the tenant's deletion.

// partOf returns which part of a mailbox a key is, or "".
func partOf(key string) string {
	box, _ := BoxOf(key)
	if part, is := strings.CutPrefix(key, box.key("")); is {
		return part
	}
	return ""
}

// FileOf returns the sound file that a note uses, if any.
func FileOf(note notes.Note) *sounds.File {
	if m, is := ReadMessage(note); is {
		return &m.File
	}
	if partOf(note.Key) == greetingPart {
		return decode[sounds.File](note.Value)
	}
	return nil
}

// Derived reports whether a note is a count that follows from others. No backup needs it.
func Derived(key string) bool {
	_, rest, _ := notes.ParseKey(key)
	part := partOf(key)
	return rest == usedKey || part == totalPart || part == newPart
}

// Restore adds a note unless there is one with its key. If it uses a file, that needs a draft.
func Restore(note notes.Note) notes.Txn {
	if m, is := ReadMessage(note); is {
		return m.Add()
	}
	if file := FileOf(note); file != nil {
		box, _ := BoxOf(note.Key)
		return State{Box: box}.SetGreeting(file)
	}
	return notes.Txn{If: []notes.Condition{notes.Absent(note.Key)}, Put: []notes.Note{note}}
}

// Drop deletes a note of a tenant that is gone, and gives up its file.
func Drop(note notes.Note) notes.Txn {
	txn := notes.Txn{If: []notes.Condition{{Key: note.Key, Value: note.Value}}, Put: []notes.Note{{Key: note.Key}}}
	if file := FileOf(note); file != nil {
		sounds.Forget(&txn, *file)
	}
	return txn
}
