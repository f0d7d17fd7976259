package media

import (
	"time"

	"stayline/internal/base/ident"
)

// Vitals is what a relay measures of itself and its links, whether it has calls or not.
type Vitals struct {
	Links map[ident.Incarnation]LinkQuality
	// Late says that this server has lately waited for a core, so that what it measures of others may be its own fault.
	Late bool
	// Starved says that other programs keep it from a core for so long that calls suffer.
	Starved bool
	// Swamped says that the calls which it has need more processor time than it gets.
	Swamped bool
	// MixersFull says that it has all the seats that it can mix.
	MixersFull bool
	// Anchors is how many relay audio.
	Anchors int
}

// LinkQuality is that of the round trip to another server.
type LinkQuality struct {
	Loss float64 // The share of the latest probes that got no answer.
	// RoundTrip is the shortest of the latest, which leaves out any wait in a queue.
	RoundTrip time.Duration
	// Bad says that the loss is heavy and has lasted.
	Bad         bool
	PeerStarved bool
	// Silent says that nothing has been answered for a fifth of a second.
	Silent bool
}
