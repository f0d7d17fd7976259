package latch

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"time"

	"stayline/internal/media/packet"
)

const mostLost = 100

// AdmitFax is AdmitRTP for T.38, whose packets name no stream, and whose ends take turns at being silent. So a phone's source
// gives way only to the very address in its SDP. The port that its audio came from gives way
// to any until it has sent two packets in sequence. And a NAT may give the source a new mapping. An unnamed source
// gives way to any named one, and needs the SDP's port unless the end's audio was unnamed too.
func (l *Latch) AdmitFax(from netip.AddrPort, data []byte, now time.Duration) bool {
	follows := l.continuesFax(from, data)
	if from != l.source {
		vacant := !l.source.IsValid() || l.carrier && now-l.heard >= yieldTime || l.source == l.outgoing && !l.fax.proven
		if named := l.names(from.Addr()); named && l.unnamed() {
			vacant = true
		} else if pooled := !l.names(l.outgoing.Addr()); !named {
			vacant = vacant && isUDPTL(data) && (pooled || l.hasSDPsPort(from) && (!l.source.IsValid() || l.source == l.outgoing))
		}
		if !l.Considers(from) || from != l.remote && (from == l.outgoing && l.source.IsValid() || !vacant && !l.remapsFax(from, data)) {
			return false
		}
		l.latch(from, stream{})
		l.fax.proven = false
	}
	l.heard, l.fax.known, l.fax.proven, l.fax.sequence = now, true, l.fax.proven || follows, faxSequence(data)
	return true
}

// remapsFax reports whether a packet from another port of the source's is the very next of its fax. A neighbour could guess
// that. So there is one try, and the port that it displaces may come back for good.
func (l *Latch) remapsFax(from netip.AddrPort, data []byte) bool {
	f := &l.fax
	if from.Addr() != l.source.Addr() || l.source == l.remote || !isUDPTL(data) {
		return false
	}
	sequence := faxSequence(data)
	if slices.ContainsFunc(f.displaced[:], func(d faxSource) bool { return d.port == from && sequence-d.next <= mostLost }) {
		f.displaced, f.contested = [len(f.displaced)]faxSource{}, true
		return true
	}
	left, room := faxSource{l.source, f.sequence + 1}, slices.Index(f.displaced[:], faxSource{})
	switch {
	case f.contested || room < 0:
		return false
	case !f.proven && l.stream.counted && sequence <= 1: // The source is still that of the audio.
		left.next = 0
	case !f.known || sequence != left.next:
		f.contested = !f.known || sequence != f.sequence // Many ends send a packet several times.
		return false
	}
	f.displaced[room] = left
	return true
}

// faxSource is a port, with the sequence number that it would send next.
type faxSource struct {
	port netip.AddrPort
	next uint16
}

// IsLeftOver reports whether a packet of an end that has changed to T.38 is the last of its audio, or a keep-alive of that.
func (l *Latch) IsLeftOver(from netip.AddrPort, data []byte) bool {
	switch kind := packet.Classify(data); {
	case from == l.outgoing && from != l.remote && !l.fax.proven:
		return kind != packet.Other || !isUDPTL(data)
	case kind != packet.IsRTP || l.continuesFax(from, data) || isWholeUDPTL(data):
		return false
	}
	return l.stream.known && packet.RTP(data).SSRC() == l.stream.ssrc
}

// isUDPTL reports whether a sequence number is followed by a length, and by more bytes than that (ITU-T T.38 §9.1).
func isUDPTL(data []byte) bool {
	return len(data) > 2 && data[2] != 0 && len(skipField(data[2:])) > 0
}

// isWholeUDPTL also reads the error recovery that follows, which must end with the datagram.
func isWholeUDPTL(data []byte) bool {
	rest := skipField(data[min(2, len(data)):])
	if len(rest) < 2 || rest[0]&^0x80 != 0 {
		return false
	}
	fec := rest[0] != 0
	if rest = rest[1:]; fec {
		rest = skipField(rest) // The number of packets that it covers.
	}
	if len(rest) == 0 {
		return false
	}
	fields, rest := rest[0], rest[1:]
	for range fields {
		rest = skipField(rest)
	}
	return rest != nil && len(rest) == 0
}

// skipField returns what follows a length and so many bytes, or nil if they are not all there.
func skipField(data []byte) []byte {
	var end int
	switch {
	case len(data) > 0 && data[0] < 0x80:
		end = 1 + int(data[0])
	case len(data) > 1:
		end = 2 + int(binary.BigEndian.Uint16(data)&^0x8000)
	}
	if end == 0 || end > len(data) {
		return nil
	}
	return data[end:]
}

// faxStream is the UDPTL of the source.
type faxStream struct {
	known, proven bool
	sequence      uint16
	contested     bool
	displaced     [4]faxSource
}

func (l *Latch) continuesFax(from netip.AddrPort, data []byte) bool {
	return from == l.source && l.fax.known && faxSequence(data)-l.fax.sequence-1 <= mostLost
}

func faxSequence(data []byte) uint16 {
	if len(data) < 2 {
		return 0
	}
	return binary.BigEndian.Uint16(data)
}
