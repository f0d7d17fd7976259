package secure

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"unsafe"

	"stayline/internal/base/ident"
	"stayline/internal/media"
	"stayline/internal/media/packet"
)

const (
	// rtcpShare is the number of SRTCP indexes that a run has for each epoch of its address.
	rtcpShare = 1 << 18
	maxRTCP   = 1 << 31
)

// Sender encrypts for an end. The zero Sender has no key, and sends nothing.
//
// A keystream depends on the key, the SSRC and the index. So each stream goes out as a run: under a random
// SSRC, with each index used once. Whenever that cannot be known of an old run, a new one starts. That
// makes it safe whatever SSRCs and sequence numbers peers choose, and whatever a new holder was not told.
type Sender struct {
	// The fields that every packet needs come first, and end with the newest of the runs.
	published media.Run // What a later holder may continue.
	session
	runs      recent[run]
	inherited media.Run // It may be continued once.
}

// SenderPerPacket is the size of the fields that every packet needs.
const SenderPerPacket = unsafe.Offsetof(Sender{}.runs) + unsafe.Offsetof(recent[run]{}.items) + unsafe.Sizeof(run{})

// Origin says where a packet comes from and goes through.
type Origin struct {
	Anchor netip.AddrPort
	Peer   netip.AddrPort // Unset for music.
	// Epoch is that of the anchor's address under this holder, or 0 if it is not known yet.
	Epoch ident.Epoch
}

type run struct {
	media.Run
	peer      netip.AddrPort
	window    window
	rtcp      uint32 // The last SRTCP index.
	published bool
	restarts  bool // Its last packet was far behind.
}

// SetKey takes our key for the end.
func (s *Sender) SetKey(key Key) {
	if key != s.key {
		*s = Sender{session: session{key: key}}
	}
}

// Inherit takes the run that an earlier holder stored. It follows SetKey.
func (s *Sender) Inherit(r media.Run) { s.inherited, s.published = r, r }

// Run returns what a later holder should Inherit. It changes seldom.
func (s *Sender) Run() media.Run { return s.published }

// Interrupt says that the peer's packets stop coming. Their numbers may run on unseen, so that a stored
// position would go out of date.
func (s *Sender) Interrupt() {
	s.inherited, s.published = media.Run{}, media.Run{}
	for i := range s.runs.count {
		s.runs.items[i].published = false
	}
}

func (s *Sender) runOf(o Origin, ssrc uint32) *run {
	if r := s.runs.find(func(r *run) bool { return r.From == ssrc && r.peer == o.Peer }); r != nil {
		return r
	}
	r := s.runs.add(s.newRun(o, ssrc))
	old := s.inherited
	if old.Scope != r.Scope || old.From != ssrc {
		return r
	}
	s.inherited = media.Run{}
	firstRTCP := uint64(old.FirstRTCP) + uint64(o.Epoch-old.Epoch)*rtcpShare
	if o.Epoch > old.Epoch && old.Epoch > 0 && firstRTCP+rtcpShare < maxRTCP {
		r.Position, r.Shift, r.FirstRTCP, r.rtcp = old.Position, old.Shift, uint32(firstRTCP), uint32(firstRTCP)
		r.window = spentUpTo(old.Position.Index)
	}
	return r
}

func (s *Sender) newRun(o Origin, ssrc uint32) run {
	s.streams++
	scope := sha256.Sum256(fmt.Appendf(nil, "%s %s %s%s", o.Anchor, o.Peer, s.key.key, s.key.salt))
	return run{peer: o.Peer, Run: media.Run{
		Position: media.Position{SSRC: rand.Uint32()}, Scope: binary.BigEndian.Uint64(scope[:]), From: ssrc, Epoch: o.Epoch,
	}}
}

// RTP encrypts into buffer, and changes p. It returns nil for a packet that must not be sent.
func (s *Sender) RTP(buffer []byte, p packet.RTP, o Origin) []byte {
	if !s.readyForRTP() {
		return nil
	}
	r := s.runOf(o, p.SSRC())
	index := nearest(r.window.highest, p.Sequence()+r.Shift)
	if r.window.started() && r.window.tooOld(index) {
		// One such packet is late. Two in a row mean that the peer has started its numbers again.
		if r.restarts = !r.restarts; r.restarts {
			return nil
		}
		*r = s.newRun(o, p.SSRC())
	}
	r.restarts = false
	if !r.window.started() {
		// A run starts in the lower half (RFC 4568 §6.4): an end that missed all before a wrap would be a rollover behind for good.
		r.Shift = p.Sequence() & (rollover / 2)
		index = int64(p.Sequence() + r.Shift)
	}
	if !r.window.unused(index) {
		return nil
	}
	r.window.use(uint64(index))
	if o.Peer.IsValid() && (!r.published || r.window.highest >= r.Position.Index+publishEvery) {
		r.published, r.Position.Index = true, r.window.highest
		s.published = r.Run
	}
	p.SetSSRC(r.Position.SSRC)
	p.SetSequence(uint16(index))
	return s.transform.seal(buffer, p, uint64(index))
}

// RTCP is RTP for RTCP.
func (s *Sender) RTCP(buffer []byte, p packet.RTCP, o Origin) []byte {
	if !s.readyForRTCP() {
		return nil
	}
	r := s.runOf(o, p.SSRC())
	if r.rtcp-r.FirstRTCP >= rtcpShare {
		return nil
	}
	p.Rename(r.From, r.Position.SSRC)
	if p.SSRC() != r.Position.SSRC {
		return nil // Its first part is too short to have a sender.
	}
	s.control.SetIndex(r.Position.SSRC, r.rtcp)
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
		p.Rename(r.Position.SSRC, r.From)
	}
}
