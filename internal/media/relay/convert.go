package relay

import (
	"cmp"
	"encoding/binary"
	"math"
	"time"

	"stayline/internal/media/keypad"
	"stayline/internal/media/packet"
)

// eventSize is that of a key's payload (RFC 4733 §2.3).
const eventSize = 4

// press is the last key that came from the peer of an end whose audio is converted.
type press struct {
	keypad.Follower
	frame int64
	// inherited says that the last holder has passed on its start. From this one's stream it would count again.
	inherited bool
}

// deliverBesideMix is deliver for an end with a seat. It reports false if the packet is left to deliver.
func (a *anchor) deliverBesideMix(data []byte, w *worker) (ready, taken bool) {
	mix, p := &a.spec.Mix, packet.RTP(data)
	switch {
	case packet.Classify(data) != packet.IsRTP || a.orders.deaf:
		return false, mix.Converts()
	case mix.Converts() && mix.Peer.IsKeypad(p.PayloadType()):
		key := a.convertedKey(p, w)
		return key != nil && a.prepare(key, fromMusic, w), true
	case !mix.Converts() && (!a.mixedWithin(unmixedAfter, w.now) || a.spec.Codecs.IsKeypad(p.PayloadType())):
		return false, false
	case a.recordsMix():
		a.conversation.Beside(p)
	case mix.Converts() && a.conversation != nil:
		a.conversation.HeardIn(mix.Peer.Of(p.PayloadType()), p)
	default:
		a.recordHeard(p)
	}
	return false, true
}

// convertedKey returns a packet of the peer's key for the stream that the end gets from the mixer, or nil.
func (a *anchor) convertedKey(p packet.RTP, w *worker) packet.RTP {
	s, own := a.seat, &a.spec.Codecs
	if len(p.Payload()) < eventSize || own.Keypad[0] == 0 || a.player == nil {
		return nil
	}
	event := [eventSize]byte(p.Payload()) // The packet may be in the buffer that is about to be written.
	ticks, begins, current := s.press.Follow(p)
	held := time.Duration(ticks) * time.Second / time.Duration(a.spec.Mix.Peer.KeypadRate(p.PayloadType()))
	if begins {
		s.press.inherited = s.press.frame == 0 && !a.allocated && !p.Marked() && w.now-held < cmp.Or(s.since, w.now)
		s.press.frame = max(s.played, s.press.frame) + 1
	}
	if !current || s.press.inherited {
		return nil
	}
	duration := held * time.Duration(own.KeypadRate(own.Keypad[0])) / time.Second
	out := append(a.player.Key(w.plain[:], s.press.frame, own, begins), event[0], event[1])
	return binary.BigEndian.AppendUint16(out, uint16(min(duration, math.MaxUint16)))
}
