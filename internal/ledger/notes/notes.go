// Package notes is the language in which calls share state through the ledger. It is plain data, so a call can store it.
//
// A note is a small value under a key. A hold is a name that one call has at a time, such as a parking slot: it survives
// a claim of the call, and ends with the call. A Txn changes both, in the same step as the call's save.
package notes

import (
	"encoding/binary"
	"strings"

	"stayline/internal/base/ident"
)

// Note is a key and its value. A note that does not exist has no value.
type Note struct {
	Key   string `cbor:"1,keyasint" level:"2"`
	Value []byte `cbor:"2,keyasint,omitempty" level:"2"`
}

// Count reads a note that Txn.Add keeps.
func Count(value []byte) int64 {
	n, _ := binary.Varint(value) // A note that does not exist counts as 0.
	return n
}

// Txn applies whole or not at all. One that does not apply refuses no save: its Result says why.
type Txn struct {
	// Number counts a call's transactions from 1. The ledger keeps the last one's Result with the call, and answers the same
	// number with it again and changes nothing. So an heir repeats a transaction whose Result it does not know.
	Number uint32      `cbor:"1,keyasint,omitempty" level:"2"`
	If     []Condition `cbor:"2,keyasint,omitempty" level:"2"`
	// Hold takes the first of these names that no other call holds. The transaction fails if there is none.
	Hold []string `cbor:"3,keyasint,omitempty" level:"2"`
	// Release gives up those of these names that the call holds, before it takes any.
	Release []string `cbor:"4,keyasint,omitempty" level:"2"`
	// Put deletes a note that has no value.
	Put []Note   `cbor:"5,keyasint,omitempty" level:"2"`
	Add []Addend `cbor:"6,keyasint,omitempty" level:"2"`
}

// Taken lists the names that its conditions take.
func (t *Txn) Taken() (names []string) {
	for _, condition := range t.If {
		if condition.Test == Takes {
			names = append(names, condition.Key)
		}
	}
	return names
}

// Addend changes a count, which is deleted at 0 and goes no lower.
type Addend struct {
	Key string `cbor:"1,keyasint"`
	N   int64  `cbor:"2,keyasint"`
}

// Test is how a Condition looks at its note.
type Test uint8

// The tests.
const (
	Equals Test = iota // The value is Value. With none, the note does not exist.
	Begins             // The note exists, and its value begins with Value.
	Below              // The count is less than N.
	Fewer              // Fewer than N notes have keys that begin with Key.
	Takes              // Key is a name that no other call holds and no call uses. A Txn that applies holds all such names.
)

// Condition is what must be true of one note.
type Condition struct {
	Key   string `cbor:"1,keyasint"`
	Test  Test   `cbor:"2,keyasint,omitempty"`
	Value []byte `cbor:"3,keyasint,omitempty"`
	N     int64  `cbor:"4,keyasint,omitempty"`
}

// Absent is true while there is no such note.
func Absent(key string) Condition { return Condition{Key: key} }

// Present is true while there is such a note.
func Present(key string) Condition { return Condition{Key: key, Test: Begins} }

// Result answers a Txn.
type Result struct {
	Done   bool
	Held   string // The name that Hold took.
	Failed string // The key of the first condition that was false. It is empty if every name in Hold was taken.
}

// Query asks for up to Limit of the notes whose keys begin with Prefix, in order from the key From.
type Query struct {
	Prefix string `cbor:"1,keyasint" level:"2"`
	From   string `cbor:"2,keyasint,omitempty" level:"2"`
	Limit  int    `cbor:"3,keyasint" level:"2"`
	// Exact asks only for the note whose key is Prefix.
	Exact bool `cbor:"4,keyasint,omitempty" level:"2"`
	// Begins leaves out the notes whose values begin otherwise.
	Begins []byte `cbor:"5,keyasint,omitempty" level:"2"`
}

// Named asks for one note.
func Named(key string) Query { return Query{Prefix: key, Exact: true, Limit: 1} }

// Page answers a Query.
type Page struct {
	Notes []Note
	Next  string // The From of the next page, if there may be one.
}

// Value returns that of a note in the page, or none.
func (p Page) Value(key string) []byte {
	for _, note := range p.Notes {
		if note.Key == key {
			return note.Value
		}
	}
	return nil
}

// holdPrefix begins the keys of the notes in which the ledger keeps holds. Their values are the calls' ids.
const holdPrefix = "hold/"

// HoldKey returns the key of a hold's note, for a Condition or a Query. It serves for a prefix of names too.
func HoldKey(name string) string { return holdPrefix + name }

// Holder reads a hold's note.
func (n Note) Holder() (name string, call ident.CallID) {
	return strings.TrimPrefix(n.Key, holdPrefix), ident.CallID(n.Value)
}
