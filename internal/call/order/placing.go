package order

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"time"

	"stayline/internal/base/codec"
	"stayline/internal/base/ident"
	"stayline/internal/ledger/notes"
)

// The orders that act as a phone would. Place rings the phone Party, and then dials To for it. Transfer has Party give its call to To.
const (
	Place    Action = "place"
	Transfer Action = "transfer"
)

// The orders that end something, from level 3 on. HangUp ends its tenant's part in a call, and End the whole call.
const (
	HangUp Action = "hang_up"
	End    Action = "end"
)

// The refusals of a Transfer.
const (
	NoTransferor    Refusal = "`party` must be one of the tenant's phones that is talking in the call"
	NotTransferable Refusal = "the call cannot be transferred now"
	NoWay           Refusal = "`to` leads nowhere, or is barred"
)

const (
	// PlacedPrefix and a call's id make the key of a note that outlasts a placed call, so that its order is not carried out again.
	PlacedPrefix = "placed/"
	placedTime   = 24 * time.Hour
)

type placed struct {
	Order entry     `cbor:"1,keyasint" level:"2"`
	At    time.Time `cbor:"2,keyasint" level:"2"`
}

// CallID returns that of the call which an order places. The ledger admits one call of each id.
func (o Order) CallID(tenant notes.Tenant) ident.CallID {
	sum := sha256.Sum256(fmt.Appendf(nil, "%q", tenant.Key(o.Key)))
	return ident.CallID(hex.EncodeToString(sum[:12]))
}

// Placed returns the note for the call's first save.
func (o Order) Placed(id ident.CallID, now time.Time) notes.Note {
	return notes.Note{Key: PlacedPrefix + string(id), Value: codec.Encode(placed{entryOf(o), now})}
}

// FindPlaced is Log.Find for the value of such a note, if there is one.
func (o Order) FindPlaced(value []byte) (_ Refusal, used bool) {
	p, _ := codec.Decode[placed](value)
	return Log{p.Order}.Find(o)
}

// Forgotten reports whether such a note has had its time.
func Forgotten(note notes.Note, now time.Time) bool {
	p, _ := codec.Decode[placed](note.Value)
	return now.Sub(p.At) > placedTime
}
