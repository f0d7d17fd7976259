package secure

import (
	"encoding/binary"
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
	streams  streams
}

type keyed struct {
	session
	digest uint32
	used   bool
}

// SetKey takes the end's key.
func (r *Receiver) SetKey(key Key) {
	if key == r.current.key {
		return
	}
	if r.current.used {
		r.previous = new(r.current)
	}
	r.current = keyed{session: session{key: key}, digest: key.digest()}
}

// Inherit takes the position that an earlier holder stored, and refuses the stream up to there. It follows SetKey.
// What that holder received later is not known, and can be replayed until the end has sent something newer.
func (r *Receiver) Inherit(position media.Position) {
	r.position = position
	if id := (streamID{position.Key, position.SSRC}); position.Key == r.current.digest {
		r.current.used = true
		r.streams.keep(stream{id: id, rtp: spentUpTo(position.Index), published: position.Index})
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
	s, room := r.streams.get(streamID{k.digest, p.SSRC()})
	if !room {
		return nil, false
	}
	w := s.rtp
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
		if !w.started() || index >= s.published+publishEvery {
			s.published, r.position = index, media.Position{SSRC: s.id.ssrc, Index: index, Key: k.digest}
		}
		s.rtp.use(index)
		r.streams.keep(s)
		k.used = true
		return plain, index == s.rtp.highest
	}
	r.failures++
	return nil, false
}

// RTCP decrypts into buffer. It returns nil for a packet that is forged or repeated.
func (r *Receiver) RTCP(buffer []byte, p packet.RTCP) packet.RTCP {
	plain := r.decryptRTCP(&r.current, buffer, p)
	if plain == nil && r.previous != nil {
		return r.decryptRTCP(r.previous, buffer, p)
	}
	return plain
}

func (r *Receiver) decryptRTCP(k *keyed, buffer []byte, p packet.RTCP) packet.RTCP {
	s, room := r.streams.get(streamID{k.digest, p.SSRC()})
	if !room || !k.readyForRTCP() {
		return nil
	}
	// The index, behind a flag, comes just before HMAC's tag, or last under GCM (RFC 3711 §3.4, RFC 7714 §9.1).
	tagSize, _ := k.key.profile.AuthTagRTCPLen()
	at := len(p) - tagSize - 4
	if at < 0 {
		return nil
	}
	index := binary.BigEndian.Uint32(p[at:]) % maxRTCP
	if !s.rtcp.unused(int64(index)) {
		return nil
	}
	if _, known := k.control.Index(p.SSRC()); !known {
		k.streams++
	}
	plain, err := k.control.DecryptRTCP(buffer[:0], p, nil)
	if err != nil {
		return nil
	}
	s.rtcp.use(uint64(index))
	r.streams.keep(s)
	return plain
}
