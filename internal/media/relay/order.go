package relay

import (
	"time"

	"stayline/internal/media/packet"
)

const (
	// A packet that is overtakenBy or more behind the newest is too late for any jitter buffer, and a step back
	// in the sequence mutes some phones. Smaller steps are the network's ordinary reordering, and pass.
	overtakenBy = 8
	// After restartAfter without a newer packet, the sender is taken to have restarted its sequence.
	restartAfter = 3 * staleAfter
)

// order is the newest RTP packet that an anchor has delivered. A stream can reach an anchor by two ways
// at once, for a moment: through an old holder in a drain, or when its lane passes to another thread.
type order struct {
	ssrc     uint32
	sequence uint16
	at       time.Duration
}

// admits reports whether the packet should be delivered.
func (o *order) admits(p packet.RTP, now time.Duration) bool {
	if behind := int16(o.sequence - p.Sequence()); behind > 0 && o.at != 0 && p.SSRC() == o.ssrc && now-o.at < restartAfter {
		return behind < overtakenBy
	}
	*o = order{p.SSRC(), p.Sequence(), now}
	return true
}
