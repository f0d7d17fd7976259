package latch

import (
	"encoding/binary"
	"net/netip"
	"time"

	"stayline/internal/media/packet"
)

// AdmitFax is AdmitRTP for T.38, whose packets name no stream, and whose ends take turns at being silent. So a phone's source
// gives way only to the very address in its SDP. The port that its audio came from gives way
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

// IsLeftOver reports whether a packet of an end that has changed to T.38 is the last of its audio, or a keep-alive of that.
func (l *Latch) IsLeftOver(from netip.AddrPort, data []byte) bool {
	switch kind := packet.Classify(data); {
	case from == l.outgoing && from != l.remote && !l.fax.proven:
		return kind != packet.Other || !isUDPTL(data)
	case kind != packet.IsRTP || l.continuesFax(from, data):
		return false
	}
	return l.stream.known && packet.RTP(data).SSRC() == l.stream.ssrc
}

// isUDPTL reports whether a sequence number is followed by a length, and by more bytes than that (ITU-T T.38 §9.1).
func isUDPTL(data []byte) bool {
	if len(data) < 4 {
		return false
	}
	length := int(data[2])
	if length >= 0x80 {
		length = int(binary.BigEndian.Uint16(data[2:]) &^ 0x8000)
	}
	return length > 0 && 3+length < len(data)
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
