package secure

import (
	"math/rand/v2"
	"net/netip"
	"unsafe"

	"stayline/internal/media/packet"
)

const (
	// The indexes that one SSRC has under a key (RFC 3711 §9.2).
	maxRTP, maxRTCP = 1 << 48, 1 << 31
	// maxSSRCs bounds those of a Sender, and with them the chance that two Senders of one key meet: 1 in 8 million
	// if a peer makes both use them all, and 1 in 4,000 million in an ordinary call.
	maxSSRCs = 256
)

// Sender encrypts for an end. The zero Sender has no key, and sends nothing.
//
// A keystream depends on the key, the SSRC and the index. So each stream goes out as a run: under an SSRC that this
// Sender chose, with each index used once. It never continues another Sender's run, because it cannot know how far
// that went. That makes it safe whatever SSRCs and sequence numbers peers choose.
type Sender struct {
	// The fields that every packet needs come first, and end with the newest of the runs.
	session
	runs recent[run]
	// Its SSRCs count up from a random one, so they cannot meet each other.
	firstSSRC, ssrcs uint32
}

// SenderPerPacket is the size of the fields that every packet needs.
const SenderPerPacket = unsafe.Offsetof(Sender{}.runs) + unsafe.Offsetof(recent[run]{}.items) + unsafe.Sizeof(run{})

// run is one stream of a peer, as it is encrypted for the end.
type run struct {
	peer       netip.AddrPort // Unset for music.
	from, ssrc uint32         // The peer's SSRC, and ours.
	shift      uint16         // Added to the peer's sequence numbers.
	shifted    bool           // The stream's first packet has set shift.
	restarts   bool           // Its last packet was far behind.
	rtcp       uint32         // The last SRTCP index.
	window     window
}

// SetKey takes our key for the end.
func (s *Sender) SetKey(key Key) {
	if key != s.key {
		*s = Sender{session: session{key: key}, firstSSRC: rand.Uint32()}
	}
}

func (s *Sender) runOf(peer netip.AddrPort, from uint32) *run {
	if r := s.runs.find(func(r *run) bool { return r.from == from && r.peer == peer }); r != nil {
		return r
	}
	return s.runs.add(s.after(s.runs.oldest(), peer, from))
}

// after returns the run that takes an old one's place, which is nil if there is room for both. Once the SSRCs are
// used up, it goes on with the old one's SSRC and indexes.
func (s *Sender) after(old *run, peer netip.AddrPort, from uint32) run {
	if s.ssrcs < maxSSRCs || old == nil {
		s.ssrcs++
		s.streams++
		return run{peer: peer, from: from, ssrc: s.firstSSRC + s.ssrcs}
	}
	next := run{peer: peer, from: from, ssrc: old.ssrc, rtcp: old.rtcp}
	if old.window.started() {
		next.window = spentUpTo(old.window.highest)
	}
	return next
}

// RTP encrypts into buffer, and changes p. It returns nil for a packet that must not be sent.
func (s *Sender) RTP(buffer []byte, p packet.RTP, peer netip.AddrPort) []byte {
	if !s.readyForRTP() {
		return nil
	}
	r := s.runOf(peer, p.SSRC())
	index := nearest(r.window.highest, p.Sequence()+r.shift)
	if r.shifted && r.window.tooOld(index) {
		// One such packet is late. Two in a row mean that the peer has started its numbers again.
		if r.restarts = !r.restarts; r.restarts {
			return nil
		}
		*r = s.after(r, peer, p.SSRC())
	}
	if r.restarts = false; !r.shifted {
		// A run starts in the lower half (RFC 4568 §6.4): an end that missed all before a wrap would be a rollover behind for good.
		if index = int64(p.Sequence() % (rollover / 2)); r.window.started() {
			index = int64(r.window.highest) + 1
		}
		r.shift, r.shifted = uint16(index)-p.Sequence(), true
	}
	if !r.window.unused(index) || index >= maxRTP {
		return nil
	}
	r.window.use(uint64(index))
	p.SetSSRC(r.ssrc)
	p.SetSequence(uint16(index))
	return s.transform.seal(buffer, p, uint64(index))
}

// RTCP is RTP for RTCP.
func (s *Sender) RTCP(buffer []byte, p packet.RTCP, peer netip.AddrPort) []byte {
	if !s.readyForRTCP() {
		return nil
	}
	r := s.runOf(peer, p.SSRC())
	if r.rtcp+1 >= maxRTCP {
		return nil
	}
	p.Rename(r.from, r.ssrc)
	if p.SSRC() != r.ssrc {
		return nil // Its first part is too short to have a sender.
	}
	s.control.SetIndex(r.ssrc, r.rtcp)
	r.rtcp++
	sealed, err := s.control.EncryptRTCP(buffer[:0], p, nil)
	if err != nil {
		return nil
	}
	return sealed
}

// Restore gives the streams in the end's own RTCP the SSRCs by which its peer knows them.
func (s *Sender) Restore(p packet.RTCP) {
	for _, r := range s.runs.items[:s.runs.count] {
		p.Rename(r.ssrc, r.from)
	}
}
