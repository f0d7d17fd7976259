package cluster

import "time"

const (
	// ForcedKey holds the last Forced, from level 3.
	ForcedKey = "member/forced"
	// LevelKey is for a reader that has no View.
	LevelKey = levelKey
)

// Forced says when a member was forced to go on alone, and whom it left behind.
type Forced struct {
	At     time.Time `cbor:"1,keyasint" level:"3"`
	Former []Member  `cbor:"2,keyasint" level:"3"`
}
