package secure

import (
	"slices"

	"stayline/internal/media"
	"stayline/internal/media/packet"
)

// searched is the number of rollovers in a call of a day.
const searched = 67

// Receiver decrypts what an end sends. The zero Receiver has no key, and refuses everything.
type Receiver struct {
	// previous serves until the end first uses a new key: it keeps to the old one until it has our answer.
	previous *keyed
	position media.Position
	failures int64 // Packets for which no index was found.
	current  keyed
}

type keyed struct {
	session
	known recent[stream]
}

type stream struct {
	ssrc      uint32
	window    window
	published uint64
}

// SetKey takes the end's key.
func (r *Receiver) SetKey(key Key) {
	if key == r.current.key {
		return
	}
	if r.current.known.count > 0 {
		r.previous = new(r.current)
	}
	r.current = keyed{session: session{key: key}}
}

// Inherit takes the position that an earlier holder stored, and refuses the stream up to there. It follows SetKey.
// What that holder received later is not known, and can be replayed until the end has sent something newer.
func (r *Receiver) Inherit(position media.Position) {
	r.position = position
	if position.Key == r.current.key.digest() {
		r.current.known.add(stream{position.SSRC, spentUpTo(position.Index), position.Index})
	}
}

// Position returns what a later holder should Inherit. It changes seldom.
func (r *Receiver) Position() media.Position { return r.position }

// RTP decrypts into buffer. It returns nil for a packet that is forged or repeated, and reports whether
// the packet is the newest of its stream.
func (r *Receiver) RTP(buffer []byte, p packet.RTP) (plain packet.RTP, newest bool) {
	if plain, newest = r.decrypt(&r.current, buffer, p); plain != nil {
		r.previous = nil
	} else if r.previous != nil {
		return r.decrypt(r.previous, buffer, p)
	}
	return plain, newest
}

func (r *Receiver) decrypt(k *keyed, buffer []byte, p packet.RTP) (plain packet.RTP, newest bool) {
	if !k.readyForRTP() {
		return nil, false
	}
	s := k.known.find(func(s *stream) bool { return s.ssrc == p.SSRC() })
	var w window
	if s != nil {
		w = s.window
	}
	// The tag tells which index is right. The stream's own estimate nearly always is; the others serve a
	// new holder whose stored position is old or missing, and a new key, at which some ends restart the count.
	// The last goes through the further rollovers, one for each packet that fails.
	stored, lowest := nearest(r.position.Index, p.Sequence()), int64(p.Sequence())
	guesses := [...]int64{nearest(w.highest, p.Sequence()), stored, stored + rollover, lowest, lowest + rollover, lowest + (2+r.failures%searched)*rollover}
	for i, guess := range guesses {
		if !w.unused(guess) || slices.Contains(guesses[:i], guess) {
			continue
		}
		index := uint64(guess)
		if plain = k.transform.open(buffer, p, index); plain == nil {
			continue
		}
		if s == nil {
			s = k.known.add(stream{ssrc: p.SSRC()})
		}
		if !w.started() || index >= s.published+publishEvery {
			s.published, r.position = index, media.Position{SSRC: s.ssrc, Index: index, Key: k.key.digest()}
		}
		s.window.use(index)
		return plain, index == s.window.highest
	}
	r.failures++
	return nil, false
}

// RTCP decrypts into buffer. It returns nil for a packet that is forged or repeated.
func (r *Receiver) RTCP(buffer []byte, p packet.RTCP) packet.RTCP {
	plain := r.current.decryptRTCP(buffer, p)
	if plain == nil && r.previous != nil {
		return r.previous.decryptRTCP(buffer, p)
	}
	return plain
}

// decryptRTCP counts only authentic streams, or forgeries could have the context forget what it has seen.
func (k *keyed) decryptRTCP(buffer []byte, p packet.RTCP) packet.RTCP {
	if !k.readyForRTCP() {
		return nil
	}
	_, known := k.control.Index(p.SSRC())
	plain, err := k.control.DecryptRTCP(buffer[:0], p, nil)
	if err != nil {
		return nil
	}
	if !known {
		k.streams++
	}
	return plain
}
