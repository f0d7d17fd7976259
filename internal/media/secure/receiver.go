package secure

import (
	"encoding/binary"
	"slices"
	"time"

	"stayline/internal/media"
	"stayline/internal/media/packet"
)

const (
	rollover = 1 << 16
	// searched is the number of rollovers in a call of a day.
	searched = 67
	// publishEvery is how far a stream goes before its position is stored again. A position tells the
	// rollover of the next 32,767 packets, so half of those remain for the store to catch up.
	publishEvery = rollover / 4
)

// A stream that has been silent for restAfter has its exact position stored, but only once in restEvery.
const restAfter, restEvery = time.Second, 10 * time.Second

// Receiver decrypts what an end sends. The zero Receiver has no key, and refuses everything.
type Receiver struct {
	// previous serves until the end first uses a new key: it keeps to the old one until it has our answer.
	previous *keyed
	position media.Position
	failures int64 // Packets for which no index was found.
	current  keyed
	streams  streams
	afresh   bool // See StartedAfresh.
	rest     rest
}

// rest is how Rest tells that a stream has stopped.
type rest struct {
	index              uint64
	since, publishedAt time.Duration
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
		r.previous, r.afresh = new(r.current), true
	}
	r.current = keyed{session: session{key: key}, digest: key.digest()}
}

// Inherit takes the position that an earlier holder stored, and refuses the stream up to there. It follows SetKey.
// What that holder received later comes by CatchUp.
func (r *Receiver) Inherit(position media.Position) {
	r.position = position
	if id := (streamID{position.Key, position.SSRC}); position.Key == r.current.digest {
		r.current.used = true
		s := history{id: id, rtp: packet.SpentUpTo(position.Index), stamps: stamps(position.Stamps), published: position.Index}
		if position.RTCP != 0 {
			s.rtcp = packet.SpentUpTo(uint64(position.RTCP))
		}
		r.streams.keep(s)
	}
}

// Position returns what a later holder should Inherit. It changes seldom.
func (r *Receiver) Position() media.Position { return r.position }

func (r *Receiver) publish(s *history) {
	s.published, r.position = s.rtp.Highest, s.position()
}

// Rest makes the Position exact if the end has fallen silent, since it would then send nothing that ends a replay at an
// heir. It is called about twice a second.
func (r *Receiver) Rest(now time.Duration) {
	s, rest := &r.streams.latest, &r.rest
	switch {
	case s.rtp.Highest != rest.index:
		rest.index, rest.since = s.rtp.Highest, now
	case s.published != rest.index && now-rest.since >= restAfter && (rest.publishedAt == 0 || now-rest.publishedAt >= restEvery):
		r.publish(s)
		rest.publishedAt = now
	}
}

// StartedAfresh reports, once, that the end has changed its key or gone back in its indexes.
func (r *Receiver) StartedAfresh() bool {
	afresh := r.afresh
	r.afresh = false
	return afresh
}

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
	stored, lowest := packet.Nearest(r.position.Index, p.Sequence()), int64(p.Sequence())
	guesses := [...]int64{packet.Nearest(w.Highest, p.Sequence()), stored, stored + rollover, lowest, lowest + rollover, lowest + (2+r.failures%searched)*rollover}
	for i, guess := range guesses {
		index, spent := uint64(guess), !w.Unused(guess)
		if guess < 0 || spent && !s.stamps.newer(p.Timestamp()) || s.stamps.replays(index, p.Timestamp()) || slices.Contains(guesses[:i], guess) {
			continue
		}
		if plain = k.transform.open(buffer, p, index); plain == nil {
			continue
		}
		if spent {
			s.restart(p.Timestamp())
			r.afresh = true
		}
		s.rtp.Use(index)
		s.stamps.note(p.Timestamp())
		if spent || !w.Started() || index >= s.published+publishEvery {
			r.publish(&s)
		}
		r.streams.keep(s)
		k.used = true
		return plain, index == s.rtp.Highest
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
	index := binary.BigEndian.Uint32(p[at:]) % packet.RTCPIndexes
	spent := !s.rtcp.Unused(int64(index))
	if spent && uint64(index) == s.rtcp.Highest {
		return nil // Most likely a copy.
	}
	k.noteSSRC(p.SSRC())
	plain, err := k.control.DecryptRTCP(buffer[:0], p, nil)
	if err != nil {
		return nil
	}
	if spent { // Nothing tells it from a replay, but to take it for a sign of a restart does no harm.
		r.afresh = true
		return nil
	}
	s.rtcp.Use(uint64(index))
	r.streams.keep(s)
	return plain
}
