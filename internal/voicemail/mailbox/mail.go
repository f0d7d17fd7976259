package mailbox

import (
	"fmt"
	"time"

	"stayline/internal/ledger/notes"
)

// MailPrefix begins the keys of the mails, which sort by when they are due.
const MailPrefix = "mail/"

// Mail says that a message is still to be sent by e-mail, if its mailbox has an address.
type Mail struct {
	Message string    `cbor:"1,keyasint" level:"2"` // Its key.
	Tries   int       `cbor:"2,keyasint,omitempty" level:"2"`
	Due     time.Time `cbor:"3,keyasint" level:"2"`
}

// ReadMail reads a note under MailPrefix.
func ReadMail(note notes.Note) *Mail { return decode[Mail](note.Value) }

func (m Mail) key() string {
	return fmt.Sprintf("%s%013d/%d/%s", MailPrefix, millis(m.Due), m.Tries, m.Message)
}

func (m Mail) note() notes.Note {
	m.Due = time.UnixMilli(millis(m.Due))
	return notes.Note{Key: m.key(), Value: encode(&m)}
}

// Remove fails if the mail has been replaced or removed since it was read.
func (m Mail) Remove() notes.Txn {
	return notes.Txn{If: []notes.Condition{notes.Present(m.key())}, Put: []notes.Note{{Key: m.key()}}}
}

// Replace fails as Remove does, so of the members that would try a mail only one does.
func (m Mail) Replace(next Mail) notes.Txn {
	txn := m.Remove()
	txn.Put = append(txn.Put, next.note())
	return txn
}
