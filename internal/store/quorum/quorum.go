// Package quorum names the members of a Raft log, the root's or the ledger's.
package quorum

import (
	"crypto/rand"
	"encoding/binary"
	"slices"

	"stayline/internal/cluster"
)

// ID names a member to Raft. It stands for one disk: a member that rejoins gets a new one.
type ID uint64

// NewID draws an ID that is none of Raft's reserved ones.
func NewID() ID {
	var random [8]byte
	_, _ = rand.Read(random[:]) // It never fails.
	return ID(binary.BigEndian.Uint64(random[:])>>1 | 1)
}

// Seat is one entry of a log's own list of members.
type Seat struct {
	ID      ID             `cbor:"1,keyasint"`
	Member  cluster.Member `cbor:"2,keyasint"` // A learner of the root has no name until it first runs.
	Learner bool           `cbor:"3,keyasint,omitempty"`
}

// Voters leaves out the learners.
func Voters(seats []Seat) []Seat {
	return slices.DeleteFunc(slices.Clone(seats), func(s Seat) bool { return s.Learner })
}

// Find returns the seat with an ID.
func Find(seats []Seat, id ID) (Seat, bool) {
	for _, s := range seats {
		if s.ID == id {
			return s, true
		}
	}
	return Seat{}, false
}
