package session

import "stayline/internal/base/ident"

// Ticket names an end whose re-INVITE needs one of its carrier's turns.
type Ticket struct {
	Trunk string
	Call  ident.CallID
	Leg   uint16
}

// Urgency ranks the ends that wait for one carrier's turns, by what they lose meanwhile.
type Urgency uint8

// The highest goes first.
const (
	Patient     Urgency = iota // It loses nothing.
	Pressed                    // Its address is leaving or gone, or its last turn drew a challenge.
	Silent                     // It has no audio.
	StillSilent                // It has no audio, and its last turn drew a challenge.
	Urgencies
)
