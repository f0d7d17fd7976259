package latch

import (
	"encoding/binary"
	"net/netip"
	"time"

	"stayline/internal/media/packet"
)

// AdmitFax is AdmitRTP for T.38, whose packets name no stream, and whose ends take turns at being silent. So a phone's source
// gives way only to the very address in its SDP. The port that its audio came from may send only keep-alives, so it gives way
// to any until it has sent two packets in sequence.
func (l *Latch) AdmitFax(from netip.AddrPort, data []byte, now time.Duration) bool {
	follows := l.continuesFax(from, data)
	if from != l.source {
		vacant := !l.source.IsValid() || l.carrier && now-l.heard >= yieldTime || l.source == l.outgoing && !l.fax.proven
		if !l.Considers(from) || from != l.remote && (!vacant || from == l.outgoing && l.source.IsValid()) {
			return false
		}
		l.latch(from, stream{})
		l.fax = faxStream{}
	}
	l.heard, l.fax = now, faxStream{true, l.fax.proven || follows, faxSequence(data)}
	return true
}

// IsLeftOver reports whether a packet of an end that has changed to T.38 is the last of its audio.
func (l *Latch) IsLeftOver(from netip.AddrPort, data []byte) bool {
	kind := packet.Classify(data)
	if kind == packet.Other || l.continuesFax(from, data) {
		return false
	}
	return from == l.outgoing && !l.fax.proven || kind == packet.IsRTP && l.stream.known && packet.RTP(data).SSRC() == l.stream.ssrc
}

// faxStream is the UDPTL of the source.
type faxStream struct {
	known, proven bool
	sequence      uint16
}

func (l *Latch) continuesFax(from netip.AddrPort, data []byte) bool {
	const mostLost = 100
	return from == l.source && l.fax.known && faxSequence(data)-l.fax.sequence-1 <= mostLost
}

func faxSequence(data []byte) uint16 {
	if len(data) < 2 {
		return 0
	}
	return binary.BigEndian.Uint16(data)
}
