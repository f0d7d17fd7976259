package tape

import (
	"bytes"
	"slices"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/media"
	"stayline/internal/media/packet"
)

const (
	// maxWaiting bounds a backlog. Most packets have packetTime of audio.
	maxWaiting, packetTime = 500, 20 * time.Millisecond
	// maxMisorder is how many packets a late one may pass while it waits.
	maxMisorder = 8
)

// backlog has the packets that wait for a recording's next turn, in their sender's order.
type backlog []heard

// add reports false if the backlog is full. It keeps no payload that is not speech, such as a key's.
func (b *backlog) add(p packet.RTP, codec media.Codec, zero time.Time) bool {
	at := len(*b)
	if at == maxWaiting {
		return false
	}
	for at > 0 && (*b)[at-1].ssrc == p.SSRC() && (*b)[at-1].sequence-p.Sequence()-1 < maxMisorder {
		at--
	}
	next := heard{codec, p.SSRC(), p.Timestamp(), p.Sequence(), int64(time.Since(zero) / sampleTime), nil}
	if codec != media.NoCodec {
		next.payload = bytes.Clone(p.Payload())
	}
	*b = slices.Insert(*b, at, next)
	return true
}

// backdate moves the arrivals in a burst back to when its packets must have been sent at the latest, given those that follow.
func (b backlog) backdate() {
	for i := len(b) - 2; i >= 0; i-- {
		if p, next := &b[i], b[i+1]; next.continues(*p) {
			if ahead := next.aheadOf(*p); ahead > 0 && ahead <= int64(maxOpus)*int64(int16(next.sequence-p.sequence)) {
				p.arrival = min(p.arrival, next.arrival-ahead)
			}
		}
	}
}

// zeroOf returns an instant of the cluster's time on the machine's monotonic clock.
func zeroOf(from media.Instant) time.Time {
	now := time.Now()
	return now.Add(-media.InstantOf(clock.Node.At(now)).Sub(from))
}
