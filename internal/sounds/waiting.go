package sounds

import (
	"time"

	"stayline/internal/base/codec"
	"stayline/internal/base/ident"
	"stayline/internal/ledger/notes"
)

const (
	// WaitingPrefix and a server's name make the key of its Waiting. A build of level 3 never reads such a key, so it needs no level.
	WaitingPrefix = "sound/waiting/"
	// RenewWaiting is how often a server writes its Waiting again.
	RenewWaiting = time.Minute
	// WaitingLasts is how long one counts, in which a machine can start again. Sound that comes after that is merged.
	WaitingLasts = 10 * time.Minute
)

// Waiting says that a server has sound which the members have not taken yet. They make no file of those calls meanwhile.
type Waiting struct {
	At    time.Time      `cbor:"1,keyasint" level:"4"`
	Calls []ident.CallID `cbor:"2,keyasint" level:"4"`
}

// WaitingKey returns that of a server's Waiting.
func WaitingKey(server ident.NodeName) string { return WaitingPrefix + string(server) }

// Note returns a server's, which is a deletion if nothing waits.
func (w Waiting) Note(server ident.NodeName) notes.Note {
	if len(w.Calls) == 0 {
		return notes.Note{Key: WaitingKey(server)}
	}
	return notes.Note{Key: WaitingKey(server), Value: codec.Encode(&w)}
}

// WaitingCalls returns those of a note's value, unless its server has been gone for too long.
func WaitingCalls(value []byte, now time.Time) []ident.CallID {
	if w, err := codec.Decode[Waiting](value); err == nil && now.Sub(w.At) < WaitingLasts {
		return w.Calls
	}
	return nil
}
