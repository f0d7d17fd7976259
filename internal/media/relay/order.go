package relay

import (
	"cmp"
	"encoding/binary"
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
	// newestSize is that of the packet's SSRC, timestamp and sequence number, as one holder tells them to the other.
	newestSize = 10
	// unheardOf is how many more the other may have delivered since, in a request's interval and on its way.
	unheardOf = 3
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
	others      bool          // The other holder delivered it.
}

// appendNewest adds nothing for a stream that has stopped, or that only the other holder delivers.
func (o *order) appendNewest(b []byte, now time.Duration) []byte {
	if o.at == 0 || o.others || now-o.at > staleAfter {
		return b
	}
	return binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(b, o.ssrc), o.timestamp), o.sequence)
}

// follow takes the newest packet that the other holder has delivered, if that has said.
func (o *order) follow(newest []byte, now time.Duration) {
	if len(newest) < newestSize {
		return
	}
	ssrc, sequence := binary.BigEndian.Uint32(newest), binary.BigEndian.Uint16(newest[8:])
	if o.at == 0 || ssrc == o.ssrc && int16(sequence-o.sequence) > 0 {
		o.ssrc, o.timestamp, o.sequence, o.at, o.lag, o.others = ssrc, binary.BigEndian.Uint32(newest[4:]), sequence, now, 0, true
	}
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
		return behind < overtakenBy-unheardOf || behind < overtakenBy && !o.others
	}
	o.ssrc, o.timestamp, o.sequence, o.at, o.others = p.SSRC(), p.Timestamp(), p.Sequence(), now, false
	return true
}
