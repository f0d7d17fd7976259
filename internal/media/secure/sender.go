package secure

import (
	"net/netip"
	"time"
	"unsafe"

	"stayline/internal/media"
	"stayline/internal/media/packet"
)

const (
	// The indexes that one SSRC has under a key (RFC 3711 §9.2).
	maxRTP, maxRTCP = 1 << 48, 1 << 31
	// firstIndexes is the range in which an SSRC of our own starts. An end that missed all before a wrap would be a
	// rollover behind for good (RFC 4568 §6.4).
	firstIndexes = 1 << 10
)

// Sender encrypts for an end. The zero Sender has no key, and sends nothing.
//
// A keystream depends on the key, the SSRC and the index. So each stream goes out on a lane: under an SSRC that is this
// Sender's alone, or with indexes that were granted to it alone (grants.go), and with each index used once. That makes it
// safe whatever SSRCs and sequence numbers peers choose.
type Sender struct {
	// The fields that every packet needs come first.
	session
	newest   int // The lane of the last RTP packet.
	news     bool
	switched bool
	lanes    [media.Lanes]lane

	names   *Names
	report  media.Sent // But for its Wants.
	sending media.Sending
	asking  [media.Lanes]asking
	spares  [media.Lanes]media.Grant // Inherited, and not yet used.
}

// SenderPerPacket is the size of the fields that every packet needs.
const SenderPerPacket = unsafe.Offsetof(Sender{}.names)

// lane is one of our SSRCs, and the stream that it now carries.
type lane struct {
	source
	shift    uint16 // Added to the source's sequence numbers.
	shifted  bool   // A packet has set shift.
	restarts bool   // The source's last packet was far behind.

	open, granted   bool
	ssrc            uint32
	rtcp, rtcpLimit uint32 // The last SRTCP index, and the first that may not be used.
	window          window
	limit           uint64 // The first index that may not be used.
}

// source is a stream of a peer, or the music if peer is unset.
type source struct {
	known bool
	from  uint32
	peer  netip.AddrPort
}

// SetKey takes our key for the end.
func (s *Sender) SetKey(key Key, names *Names) {
	if key == s.key {
		return
	}
	*s = Sender{session: session{key: key}, names: names}
	if key != (Key{}) {
		s.report.Key = key.digest()
		s.report.Sender = names.next(s.report.Key)
	}
}

// laneOf gives a new stream the lane that the end is not listening to, so that it sees a new SSRC and expects new timestamps.
func (s *Sender) laneOf(from source) int {
	if s.lanes[s.newest].source == from {
		return s.newest
	}
	other := 1 - s.newest
	if l := &s.lanes[other]; l.source != from {
		l.source, l.shifted, l.restarts = from, false, false
	}
	return other
}

// RTP encrypts into buffer, and changes p. It returns nil for a packet that must not be sent. Times are monotonic.
func (s *Sender) RTP(buffer []byte, p packet.RTP, peer netip.AddrPort, now time.Duration) []byte {
	if !s.readyForRTP() {
		return nil
	}
	from := source{true, p.SSRC(), peer}
	i := s.laneOf(from)
	if l := &s.lanes[i]; l.shifted && l.window.tooOld(l.indexOf(p)) {
		// One such packet is late. Two in a row mean that the peer has started its numbers again.
		if l.restarts = !l.restarts; l.restarts {
			return nil
		}
		l.source = source{}
		i = s.laneOf(from)
	}
	if l := &s.lanes[i]; (!l.open || l.next() >= l.limit) && !s.obtain(i, true, now) {
		var found bool
		if i, found = s.useSpare(i); !found {
			return nil
		}
	}
	l := &s.lanes[i]
	index := l.indexOf(p)
	if l.restarts = false; !l.shifted || l.granted && index > int64(l.next())+windowSize || index >= int64(l.limit) {
		if index = int64(l.next()); !l.window.started() {
			index = int64(p.Sequence() % firstIndexes)
		}
		l.shift, l.shifted = uint16(index)-p.Sequence(), true
	}
	if !l.window.unused(index) {
		return nil
	}
	l.window.use(uint64(index))
	if s.newest = i; l.granted && s.report.Playing != l.ssrc {
		s.report.Playing, s.switched = l.ssrc, true
	}
	p.SetSSRC(l.ssrc)
	p.SetSequence(uint16(index))
	return s.transform.seal(buffer, p, uint64(index))
}

func (l *lane) indexOf(p packet.RTP) int64 { return nearest(l.window.highest, p.Sequence()+l.shift) }

func (l *lane) next() uint64 { return l.window.highest + 1 }

// RTCP is RTP for RTCP.
func (s *Sender) RTCP(buffer []byte, p packet.RTCP, peer netip.AddrPort, now time.Duration) []byte {
	if !s.readyForRTCP() {
		return nil
	}
	i := s.laneOf(source{true, p.SSRC(), peer})
	l := &s.lanes[i]
	if !l.open && !s.obtain(i, false, now) || l.rtcp+1 >= l.rtcpLimit {
		return nil
	}
	p.Rename(l.from, l.ssrc)
	if p.SSRC() != l.ssrc {
		return nil // Its first part is too short to have a sender.
	}
	s.control.SetIndex(l.ssrc, l.rtcp)
	l.rtcp++
	sealed, err := s.control.EncryptRTCP(buffer[:0], p, nil)
	if err != nil {
		return nil
	}
	return sealed
}

// Restore gives the streams in the end's own RTCP the SSRCs by which its peer knows them.
func (s *Sender) Restore(p packet.RTCP) {
	for _, l := range s.lanes {
		if l.open && l.known {
			p.Rename(l.ssrc, l.from)
		}
	}
}

// Forgotten says that the end has been seen to start its SRTP afresh, and so has lost our rollover counters too.
func (s *Sender) Forgotten() {
	s.news = s.news || !s.forgets()
	s.report.Forgets = true
	s.closeLateLanes()
}

func (s *Sender) forgets() bool { return s.report.Forgets || s.sending.Forgets }

// closeLateLanes has their streams go on under SSRCs that are in their first rollover, which suits an end whether or not it
// has forgotten. Whether a thrifty end can afford that for a granted lane is for the call's owner to say.
func (s *Sender) closeLateLanes() {
	for i := range s.lanes {
		if l := &s.lanes[i]; l.window.highest >= media.LateIndex && (!l.granted || s.forgets()) {
			*l = lane{source: l.source}
		}
	}
}
