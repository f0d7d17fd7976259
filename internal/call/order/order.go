// Package order is what the API can tell a live call to do. The call stores the outcome under the order's key, in the save
// that carries it out, so an order that is repeated, even to an heir, gets the same answer and changes nothing.
package order

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
)

// Action says what an Order is for.
type Action string

// Order is one order.
type Order struct {
	Key string `json:"key"`
	// Tenant is the one for which it acts.
	Tenant string `json:"tenant"`
	Action Action `json:"action"`
	// Party names one of the tenant's ends in the call, and To is what is dialled, if the action needs them.
	Party string `json:"party,omitempty"`
	To    string `json:"to,omitempty"`
}

// Refusal says why an order was not carried out. It is empty if it was.
type Refusal string

// The refusals that any order may get.
const (
	KeyReused Refusal = "the Idempotency-Key was used for another order"
	Ended     Refusal = "the call has ended"
	Unknown   Refusal = "there is no such order"
)

// Stage is how far an order has come at a server.
type Stage uint8

// The stages.
const (
	Elsewhere Stage = iota // The server does not run the call.
	Pending
	Answered
)

// remembered bounds a Log.
const remembered = 128

// Log has the orders that a call has carried out, oldest first. One that was refused is not among them, and may be tried again.
type Log []entry

type entry struct {
	Key   uint64 `cbor:"1,keyasint" level:"2"`
	Order uint32 `cbor:"2,keyasint" level:"2"`
}

func digest(parts ...string) uint64 {
	sum := sha256.Sum256(fmt.Appendf(nil, "%q", parts))
	return binary.BigEndian.Uint64(sum[:])
}

func entryOf(o Order) entry {
	return entry{digest(o.Tenant, o.Key), uint32(digest(string(o.Action), o.Party, o.To))}
}

// Find reports whether the order's key has been used, and refuses it if that was for another.
func (l Log) Find(o Order) (_ Refusal, used bool) {
	wanted := entryOf(o)
	i := slices.IndexFunc(l, func(e entry) bool { return e.Key == wanted.Key })
	if i >= 0 && l[i] != wanted {
		return KeyReused, true
	}
	return "", i >= 0
}

// Add notes that an order has been carried out.
func (l *Log) Add(o Order) { *l = append((*l)[max(0, len(*l)+1-remembered):], entryOf(o)) }
