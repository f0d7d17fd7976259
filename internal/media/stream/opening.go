package stream

import "stayline/internal/media/packet"

const (
	// OpeningPackets is more than a jitter buffer gathers before it begins to play. That of baresip gathers six.
	OpeningPackets = 16
	// eventSize is the payload of a telephone event (RFC 4733 §2.3).
	eventSize = 4
)

// Opening keeps the first packets of plain RTP to an end from stepping back at a change of source. Until its jitter buffer
// has begun to play, baresip does not empty it at a new SSRC, and drops a stream with lower numbers as late.
//
// Such a stream is renumbered only for the rest of the opening, and under another SSRC. No SSRC ever steps back, then,
// and an heir needs no offsets.
type Opening struct {
	ssrc    uint32 // Of the source that highest is from, or that it goes on from.
	highest uint16
	sent    uint8
}

// RTP returns the packet to send, which is p or a copy of it in buffer.
func (o *Opening) RTP(buffer []byte, p packet.RTP) packet.RTP {
	if o.sent >= OpeningPackets || len(p.Payload()) == eventSize { // A digit under two SSRCs would count twice.
		return p
	}
	switch o.sent++; {
	case o.sent == 1 || int16(p.Sequence()-o.highest) > 0:
		o.ssrc, o.highest = p.SSRC(), p.Sequence()
	case p.SSRC() != o.ssrc:
		o.highest++
		p = append(buffer[:0], p...)
		p.SetSSRC(^p.SSRC())
		p.SetSequence(o.highest)
	}
	return p
}
