package records

import (
	"context"
	"errors"
	"fmt"
	"time"

	"stayline/internal/base/ident"
)

// The sizes of a Page.
const (
	DefaultLimit = 100
	MaxLimit     = 10_000
)

// ErrBadCursor refuses a Query whose Cursor no Page gave.
var ErrBadCursor = errors.New("not a cursor from an earlier page")

// Query selects records in order of end time, then id. A zero field selects all.
type Query struct {
	ID     ident.CallID `cbor:"1,keyasint,omitempty"`
	Tenant string       `cbor:"2,keyasint,omitempty"`
	// Since and Until bound the end time: Since <= EndedAt < Until.
	Since       time.Time `cbor:"3,keyasint"`
	Until       time.Time `cbor:"4,keyasint"`
	NewestFirst bool      `cbor:"5,keyasint,omitempty"`
	Cursor      string    `cbor:"6,keyasint,omitempty"` // The Next of the page before.
	Limit       int       `cbor:"7,keyasint,omitempty"` // DefaultLimit if 0, and at most MaxLimit.
}

// Page is part of a Query's answer.
type Page struct {
	Records []Record
	Next    string // Empty on the last page.
}

// Packed is a Page whose records are still as they are stored. Decoding is most of an export's cost, so it is
// left to the last reader, and stays off the machines that carry calls.
type Packed struct {
	Records [][]byte `cbor:"1,keyasint"`
	Next    string   `cbor:"2,keyasint,omitempty"`
}

// Unpack decodes stored records.
func Unpack(bodies [][]byte) ([]Record, error) {
	all := make([]Record, len(bodies))
	for i, body := range bodies {
		var err error
		if all[i], err = Decode(body); err != nil {
			return nil, fmt.Errorf("a stored call record: %w", err)
		}
	}
	return all, nil
}

// Reader reads the cluster's records from any node.
type Reader interface {
	// List reflects every record whose write was acknowledged before it was called, each once.
	List(ctx context.Context, query Query) (Page, error)
	// ListPacked is List without the decoding.
	ListPacked(ctx context.Context, query Query) (Packed, error)
	// CompleteUntil returns a time before which no more records can end. Call it before the first List.
	CompleteUntil(ctx context.Context) (time.Time, error)
}
