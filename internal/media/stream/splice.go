package stream

import (
	"cmp"
	"net/netip"
	"time"
)

const (
	// packetTime is the usual length of a packet, which the next source must not overlap.
	packetTime = 20 * time.Millisecond
	// besideTime is the pause after which a source that returns starts afresh. Until then it runs beside the other, as
	// DTMF under a second SSRC does, all of whose packets must keep one timestamp (RFC 4733 §2.5.1.2).
	besideTime = 250 * time.Millisecond
)

// Origin is where a packet is from.
type Origin struct {
	Peer      netip.AddrPort // Unset for what the anchor plays itself.
	ClockRate uint32         // 0 means 8000.
}

type source struct {
	ssrc uint32
	peer netip.AddrPort
}

// splice gives the timestamps of successive sources one time line. It has the last two, newest first.
type splice [2]run

type run struct {
	source
	known       bool
	shift, last uint32        // What is added to its timestamps, and the result for its last packet.
	since, at   time.Duration // When that timestamp was first sent, and last.
}

func (s *splice) carries(from source) bool { return s[0].known && s[0].source == from }

// forget has the present source start afresh.
func (s *splice) forget() { s[0].known = false }

// join returns a packet's timestamp on the time line. The first source of all keeps its own.
func (s *splice) join(from source, timestamp, clockRate uint32, now time.Duration) uint32 {
	if !s.carries(from) {
		next := s[1]
		if !next.known || next.source != from || now-next.at > besideTime {
			if next = (run{source: from, known: true}); s[0] != (run{}) {
				next.shift = s.timeAt(clockRate, s[0].since+max((now-s[0].since).Round(packetTime), packetTime)) - timestamp
			}
		}
		s[0], s[1] = next, s[0]
	}
	// A digit's packets all have the timestamp of its start, and so only the first tells the time.
	if out := timestamp + s[0].shift; out != s[0].last || s[0].since == 0 {
		s[0].last, s[0].since = out, now
	}
	s[0].at = now
	return s[0].last
}

// timeAt returns how far the time line has come.
func (s *splice) timeAt(clockRate uint32, now time.Duration) uint32 {
	return s[0].last + uint32((now-s[0].since).Milliseconds()*int64(cmp.Or(clockRate, 8000))/1000)
}
