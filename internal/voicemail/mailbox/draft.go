package mailbox

import (
	"time"

	"stayline/internal/ledger/notes"
	"stayline/internal/sounds"
)

// Shortest is the least sound that makes a message of a call that was hung up.
const Shortest = 500 * time.Millisecond

// MailPrefix is the outbox of the messages that are still to be sent by e-mail, if their mailboxes have addresses.
const MailPrefix = "mail/"

// Draft is a recording for a mailbox that has begun.
type Draft struct {
	Box Box       `cbor:"1,keyasint" level:"2"`
	ID  sounds.ID `cbor:"2,keyasint" level:"2"`
	At  time.Time `cbor:"3,keyasint" level:"2"`
	// Greeting says that it is no message. If its call ends before State.SetGreeting, it is discarded.
	Greeting bool   `cbor:"4,keyasint,omitempty" level:"2"`
	From     string `cbor:"5,keyasint,omitempty" level:"2"`
	FromName string `cbor:"6,keyasint,omitempty" level:"2"`
	// Upload says that the sound comes by the API and from no call. It is discarded once it is old.
	Upload bool `cbor:"7,keyasint,omitempty" level:"2"`
}

// ReadDraft reads a note under sounds.DraftPrefix.
func ReadDraft(note notes.Note) *Draft { return decode[Draft](note.Value) }

// Begin must be done before the first chunk is recorded. It fails if the store for sound is unavailable. For a message it
// also fails if the mailbox has room messages, or the tenant's sound takes quota bytes. One that has begun is never refused.
func (d Draft) Begin(room int, quota int64) (txn notes.Txn) {
	if !d.Greeting && !d.Upload {
		txn.If = []notes.Condition{
			{Key: d.Box.key(totalPart), Test: notes.Below, N: int64(room)},
			{Key: UsedKey(d.Box.Tenant), Test: notes.Below, N: quota},
		}
	}
	sounds.Begin(&txn, d.ID, encode(&d))
	return txn
}

// UsedKey returns the key of the count of bytes that a tenant's messages and greetings take.
func UsedKey(tenant notes.Tenant) string { return tenant.Key(usedKey) }

// Discard gives the recording up.
func (d Draft) Discard() (txn notes.Txn) {
	sounds.Discard(&txn, d.ID)
	return txn
}

// Deliver makes the sealed recording a new message, lights the lamp and asks for its e-mail. It fails only if the draft
// has been delivered or discarded.
func (d Draft) Deliver(file sounds.File) notes.Txn { return d.deliver(file, d.At) }

func (d Draft) deliver(file sounds.File, mailDue time.Time) notes.Txn {
	m := Message{Box: d.Box, File: file, At: d.At, From: d.From, FromName: d.FromName}
	txn := m.Add()
	txn.Put = append(txn.Put, m.mail(mailDue))
	return txn
}

// EmptyPrefix and an ID make the key of the Draft of a message that has ended with too little sound, while more may wait on a
// server. An older build never reads such a key, so it needs no level.
const EmptyPrefix = "sound/empty/"

// EmptyKey returns one.
func EmptyKey(id sounds.ID) string { return EmptyPrefix + id.String() }

// Shelve is Discard, but lets late sound make the message after all.
func (d Draft) Shelve() notes.Txn {
	txn := d.Discard()
	txn.Put = append(txn.Put, notes.Note{Key: EmptyKey(d.ID), Value: encode(&d)})
	return txn
}

// Revive is Deliver after Shelve. The file needs a new draft.
func (d Draft) Revive(file sounds.File, now time.Time) notes.Txn {
	txn := d.deliver(file, now)
	txn.If, txn.Put = append(txn.If, notes.Present(EmptyKey(d.ID))), append(txn.Put, notes.Note{Key: EmptyKey(d.ID)})
	return txn
}

// Close ends a draft whose call has ended. The file is zero if nothing was recorded.
func (d Draft) Close(file sounds.File) notes.Txn {
	if d.Greeting || d.Upload || file.Length() < Shortest {
		return d.Discard()
	}
	return d.Deliver(file)
}
