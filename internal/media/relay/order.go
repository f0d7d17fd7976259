package relay

import (
	"cmp"
	"time"

	"stayline/internal/media/packet"
)

const (
	// A packet that is overtakenBy or more behind the newest is too late for any jitter buffer, and a step back
	// in the sequence mutes some phones. Smaller steps are the network's ordinary reordering, and pass.
	overtakenBy = 8
	// After restartAfter without a newer packet, the sender is taken to have restarted its sequence.
	restartAfter = 3 * staleAfter
	// The other holder in a far move may have delivered overtakenBy later packets once one is sharedLag behind its stream's timestamps.
	// Lateness that outlasts burstTime is no backlog, but a longer way.
	sharedLag, burstTime = 150 * time.Millisecond, 40 * time.Millisecond
)

// order is the newest RTP packet that an anchor has delivered. A stream can reach an anchor by two ways
// at once, for a moment: through an old holder in a drain, or when it passes to another lane or thread.
type order struct {
	ssrc, timestamp uint32
	sequence        uint16
	at              time.Duration
	// The worker that delivered it holds it until its count of flushes has passed this one.
	by      *worker
	flushes uint64
	// Another holder may be delivering the same stream until sharedUntil. Only then is lag kept, which is how late the packet was.
	sharedUntil time.Duration
	lag         time.Duration
	lateAt      time.Duration // When the present run of late packets began; 0 for none.
}

// take reports whether the worker may deliver, which it may not while another has yet to send what it delivered.
func (o *order) take(w *worker) bool {
	if o.by != w && o.by != nil && o.by.flushes.Load() == o.flushes {
		return false
	}
	o.by, o.flushes = w, w.flushes.Load()
	return true
}

// overtaken reports whether the packet is so late that the other holder may have delivered much newer ones, of which this anchor cannot know.
func (o *order) overtaken(p packet.RTP, clockRate uint32, now time.Duration) bool {
	ahead := int32(p.Timestamp() - o.timestamp)
	if now >= o.sharedUntil || o.at == 0 || p.SSRC() != o.ssrc || ahead <= 0 { // The packets of one key share a timestamp.
		return false
	}
	lag := max(0, o.lag+now-o.at-time.Duration(ahead)*time.Second/time.Duration(cmp.Or(clockRate, 8000)))
	if lag > sharedLag {
		if o.lateAt = cmp.Or(o.lateAt, now); now-o.lateAt < burstTime {
			return true
		}
		lag = 0
	}
	o.lag, o.lateAt = lag, 0
	return false
}

// admits reports whether the packet should be delivered.
func (o *order) admits(p packet.RTP, now time.Duration) bool {
	if behind := int16(o.sequence - p.Sequence()); behind > 0 && o.at != 0 && p.SSRC() == o.ssrc && now-o.at < restartAfter {
		return behind < overtakenBy
	}
	o.ssrc, o.timestamp, o.sequence, o.at = p.SSRC(), p.Timestamp(), p.Sequence(), now
	return true
}
