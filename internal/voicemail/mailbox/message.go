package mailbox

import (
	"fmt"
	"time"

	"stayline/internal/base/level"
	"stayline/internal/ledger/notes"
	"stayline/internal/ledger/outbox"
	"stayline/internal/sounds"
)

// Folder says whether a message has been heard. It is the first byte of the message's note, so that a query can pick by it.
type Folder uint8

// The folders.
const (
	New Folder = iota
	Saved
)

// Message is one message, as it was read.
type Message struct {
	Box      Box         `cbor:"1,keyasint,omitzero" level:"2"`
	Folder   Folder      `cbor:"2,keyasint,omitempty" level:"2"`
	File     sounds.File `cbor:"3,keyasint" level:"2"`
	At       time.Time   `cbor:"4,keyasint" level:"2"`
	From     string      `cbor:"5,keyasint,omitempty" level:"2"`
	FromName string      `cbor:"6,keyasint,omitempty" level:"2"`
	// Merged says that it has got late sound.
	Merged bool `cbor:"7,keyasint,omitempty" level:"5"`
}

// TenantsMessages is the prefix of the keys of all of a tenant's messages.
func TenantsMessages(tenant notes.Tenant) string { return tenant.Key(messagesPart) }

// Messages is the prefix of the keys of a mailbox's messages, which sort from the oldest.
func (b Box) Messages() string { return TenantsMessages(b.Tenant) + b.name() + "/" }

// Key stays the same for the message's life, from level 5 on.
func (m Message) Key() string {
	return fmt.Sprintf("%s%013d-%s", m.Box.Messages(), millis(m.At), m.File.ID)
}

// millis rounds, because the codec gives a time back a fraction of a microsecond off. A time that is part of a key is
// stored in whole milliseconds, so that it never lies where rounding could go either way.
func millis(t time.Time) int64 { return t.Round(time.Millisecond).UnixMilli() }

// Next asks for a folder's oldest message after the one with the given key, or for its oldest of all if that is empty.
func (b Box) Next(folder Folder, after string) notes.Query {
	return notes.Query{Prefix: b.Messages(), From: after + "\x00", Limit: 1, Begins: []byte{byte(folder)}}
}

// ReadMessages returns the messages among a page's notes.
func ReadMessages(page notes.Page) (all []Message) {
	for _, note := range page.Notes {
		if m, ok := ReadMessage(note); ok {
			all = append(all, m)
		}
	}
	return all
}

// ReadMessage reports whether a note is a message.
func ReadMessage(note notes.Note) (Message, bool) {
	box, ok := BoxOf(note.Key)
	if !ok || len(note.Value) == 0 {
		return Message{}, false
	}
	m := decode[Message](note.Value[1:])
	if m == nil {
		return Message{}, false
	}
	m.Box, m.Folder, m.At = box, Folder(note.Value[0]), m.At.Round(time.Millisecond)
	return *m, m.Key() == note.Key
}

func (m Message) note() notes.Note {
	key, folder := m.Key(), m.Folder
	m.At = time.UnixMilli(millis(m.At))
	m.Box, m.Folder = Box{}, 0 // The key and the first byte have them.
	return notes.Note{Key: key, Value: append([]byte{byte(folder)}, encode(&m)...)}
}

// Add stores the message in place of its draft, and sends no e-mail.
func (m Message) Add() notes.Txn {
	txn := notes.Txn{If: []notes.Condition{notes.Absent(m.Key())}, Put: []notes.Note{m.note()}}
	sounds.Keep(&txn, m.File, m.Key())
	m.count(&txn, 1)
	return txn
}

// Move puts the message in a folder. It fails as Delete does.
func (m Message) Move(to Folder) notes.Txn {
	txn := m.remove()
	m.Folder = to
	txn.Put = []notes.Note{m.note()}
	m.count(&txn, 1)
	return txn
}

// Replace gives the message a file with more sound, in place of that file's draft. Nobody has heard all of that, so it is new
// again, and its e-mail is sent again. It fails as Delete does.
func (m Message) Replace(file sounds.File, now time.Time, reached level.Level) notes.Txn {
	txn := m.Delete()
	if reached < level.Five { // An older build that has read the message would write its old file back, but not under a new key.
		m.At = m.At.Add(time.Millisecond)
	}
	m.File, m.Folder, m.Merged = file, New, reached >= level.Five
	txn.Put = append(txn.Put, m.note(), m.mail(now))
	sounds.Keep(&txn, file, m.Key())
	m.count(&txn, 1)
	return txn
}

func (m Message) mail(due time.Time) notes.Note {
	return outbox.Box(MailPrefix).Note(outbox.Item{About: m.Key(), Due: due})
}

// Delete fails if the message has been moved, replaced or deleted since it was read.
func (m Message) Delete() notes.Txn {
	txn := m.remove()
	txn.Put = []notes.Note{{Key: m.Key()}}
	sounds.Forget(&txn, m.File)
	return txn
}

func (m Message) remove() notes.Txn {
	txn := notes.Txn{If: []notes.Condition{{Key: m.Key(), Test: notes.Begins, Value: []byte{byte(m.Folder)}}, sounds.Named(m.File)}}
	m.count(&txn, -1)
	return txn
}

// count keeps the counts in step as the message comes or goes.
func (m Message) count(txn *notes.Txn, sign int64) {
	m.Box.use(txn, int(sign)*m.File.Samples)
	txn.Add = append(txn.Add, notes.Addend{Key: m.Box.key(totalPart), N: sign}, notes.Addend{Key: LampPrefix + m.Box.key(""), N: 1})
	if m.Folder == New {
		txn.Add = append(txn.Add, notes.Addend{Key: m.Box.key(newPart), N: sign})
	}
}
