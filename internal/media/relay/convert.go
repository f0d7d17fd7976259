package relay

import (
	"encoding/binary"
	"math"

	"stayline/internal/media/packet"
)

// eventSize is that of a key's payload (RFC 4733 §2.3).
const eventSize = 4

// press is the last key that came from the peer of an end whose audio is converted.
type press struct {
	timestamp uint32
	frame     int64
}

// deliverBesideMix is deliver for an end with a seat. It reports false if the packet is left to deliver.
func (a *anchor) deliverBesideMix(data []byte, w *worker) (ready, taken bool) {
	mix, p := &a.spec.Mix, packet.RTP(data)
	switch {
	case packet.Classify(data) != packet.IsRTP || a.orders.deaf:
		return false, mix.Converts()
	case mix.Converts() && mix.Peer.IsKeypad(p.PayloadType()):
		return a.convertKey(p, w), true
	case !mix.Converts() && (!a.mixedWithin(unmixedAfter, w.now) || a.spec.Codecs.IsKeypad(p.PayloadType())):
		return false, false
	case a.conversation != nil && a.mayHearWhispers():
		a.conversation.Heard(p)
	}
	return false, true
}

// convertKey puts a packet of the peer's key into the stream that the end gets from the mixer.
func (a *anchor) convertKey(p packet.RTP, w *worker) bool {
	s, own := a.seat, &a.spec.Codecs
	if len(p.Payload()) < eventSize || own.Keypad[0] == 0 || a.player == nil {
		return false
	}
	event := [eventSize]byte(p.Payload()) // The packet may be in the buffer that is about to be written.
	begins := s.press.frame == 0 || p.Timestamp() != s.press.timestamp
	if late := s.press.timestamp - p.Timestamp(); begins && s.press.frame != 0 && late < a.spec.Mix.Peer.Play.ClockRate() {
		return false // It would count as a further press of the key before.
	} else if begins {
		s.press = press{p.Timestamp(), max(s.played, s.press.frame) + 1}
	}
	duration := uint32(binary.BigEndian.Uint16(event[2:])) * own.Play.ClockRate() / a.spec.Mix.Peer.Play.ClockRate()
	out := append(a.player.Key(w.plain[:], s.press.frame, own, begins), event[0], event[1])
	return a.prepare(binary.BigEndian.AppendUint16(out, uint16(min(duration, math.MaxUint16))), fromMusic, w)
}
