// Package outbox keeps what members have still to send, such as e-mail, as notes that sort by when they are due.
package outbox

import (
	"fmt"
	"time"

	"stayline/internal/base/codec"
	"stayline/internal/ledger/notes"
)

// Box is the prefix of the keys of one kind of item.
type Box string

// Item says that somebody is still to be told of a note.
type Item struct {
	About string    `cbor:"1,keyasint" level:"2"` // Its key.
	Tries int       `cbor:"2,keyasint,omitempty" level:"2"`
	Due   time.Time `cbor:"3,keyasint" level:"2"`
}

// Read reads a note in a Box.
func Read(note notes.Note) (Item, error) { return codec.Decode[Item](note.Value) }

// Note returns an item as it is stored. That rounds, because the codec gives a time back a fraction of a microsecond off.
func (b Box) Note(item Item) notes.Note {
	item.Due = item.Due.Round(time.Millisecond)
	return notes.Note{Key: fmt.Sprintf("%s%013d/%d/%s", b, item.Due.UnixMilli(), item.Tries, item.About), Value: codec.Encode(&item)}
}

// Remove fails if the item has been replaced or removed since it was read.
func (b Box) Remove(item Item) notes.Txn {
	key := b.Note(item).Key
	return notes.Txn{If: []notes.Condition{notes.Present(key)}, Put: []notes.Note{{Key: key}}}
}

// Replace fails as Remove does, so of the members that would try an item only one does.
func (b Box) Replace(item, next Item) notes.Txn {
	txn := b.Remove(item)
	txn.Put = append(txn.Put, b.Note(next))
	return txn
}
