// Package stream makes all that one holder sends to an end with SRTP into one RTP stream, and chooses each packet's index.
// It has no keys, sockets or clock. Times are monotonic.
//
// A keystream depends on the key, the SSRC and the index. A Stream sends under an SSRC that is its alone, or with indexes
// that were granted to it alone, and uses each index once. That makes it safe whatever numbers its sources choose.
package stream

import (
	"time"
	"unsafe"

	"stayline/internal/media"
	"stayline/internal/media/packet"
)

// Stream is under one key.
type Stream struct {
	// The fields that every packet needs come first.
	lane   lane
	splice splice
	shift  uint16 // Added to the source's sequence numbers.
	behind bool   // The source's last packet was far behind.
	news   bool

	peerSSRC uint32 // That of the last packet from a peer.
	names    *Names
	report   media.Sent // But for its Wants, Playing and Heir.
	sending  media.Sending
	asking   asking
}

// PerPacket is the size of the fields that every packet needs.
const PerPacket = unsafe.Offsetof(Stream{}.names)

// lane is an SSRC, and the indexes under it that the Stream may use. The zero lane has none.
type lane struct {
	ssrc            uint32
	granted, played bool
	window          packet.Window
	limit           uint64 // The first index that may not be used.
	rtcp, rtcpLimit uint32 // The last SRTCP index, and the first that may not be used.
}

func (l *lane) next() uint64 { return l.window.Highest + 1 }

// New returns a Stream under the key with that digest.
func New(key uint32, names *Names) Stream {
	return Stream{names: names, report: media.Sent{Key: key, Sender: names.next(key)}}
}

// RTP rewrites a packet's header, and returns its index. It fails for a packet that must not be sent.
func (s *Stream) RTP(p packet.RTP, from Origin, now time.Duration) (_ uint64, ok bool) {
	l := &s.lane
	if l.next() >= l.limit && !s.obtain(true, now) {
		return 0, false
	}
	source, index := source{p.SSRC(), from.Peer}, packet.Nearest(l.window.Highest, p.Sequence()+s.shift)
	follows := l.played && s.splice.carries(source)
	if follows && l.window.TooOld(index) {
		// One such packet is late. Two in a row mean that the source has started its numbers again.
		if s.behind = !s.behind; s.behind {
			return 0, false
		}
		s.splice.forget()
		follows = false
	}
	// A long gap is closed, so that what the end missed on hold takes it no nearer to a rollover.
	if s.behind = false; !follows || index >= int64(min(l.next()+packet.WindowSize, l.limit)) {
		index = int64(l.next())
		s.shift = uint16(index) - p.Sequence()
	}
	if !l.window.Unused(index) {
		return 0, false
	}
	l.window.Use(uint64(index))
	s.news, l.played = s.news || !l.played, true
	s.notePeer(p.SSRC(), from)
	p.SetTimestamp(s.splice.join(source, p.Timestamp(), from.ClockRate, now))
	p.SetSSRC(l.ssrc)
	p.SetSequence(uint16(index))
	return uint64(index), true
}

// RTCP is RTP for RTCP.
func (s *Stream) RTCP(p packet.RTCP, from Origin, now time.Duration) (index uint32, ok bool) {
	l := &s.lane
	if l.rtcpLimit == 0 && !s.obtain(false, now) || l.rtcp+1 >= l.rtcpLimit {
		return 0, false
	}
	s.notePeer(p.SSRC(), from)
	if p.Rename(p.SSRC(), l.ssrc); p.SSRC() != l.ssrc {
		return 0, false // Its first part is too short to have a sender.
	}
	if p.IsSenderReport() && l.played {
		p.SetTimestamp(s.splice.timeAt(from.ClockRate, now))
	}
	l.rtcp++
	return l.rtcp, true
}

func (s *Stream) notePeer(ssrc uint32, from Origin) {
	if from.Peer.IsValid() {
		s.peerSSRC = ssrc
	}
}

// Restore gives the stream, in the end's own RTCP, the SSRC by which its peer knows it.
func (s *Stream) Restore(p packet.RTCP) {
	if s.lane.rtcpLimit != 0 {
		p.Rename(s.lane.ssrc, s.peerSSRC)
	}
}
