// Package packet reads and patches the few fields of RTP and RTCP that a relay needs, in place.
package packet

import "encoding/binary"

// RTP is a packet that Classify has passed (RFC 3550 §5.1):
//
//	byte 0         1            2          4           8      12
//	     V P X CC | M, type    | sequence | timestamp | SSRC | ...
type RTP []byte

// RTCP is a compound packet that Classify has passed (RFC 3550 §6.4). Each part begins:
//
//	byte 0           1      2                  4               8
//	     V P count | type | 32-bit words - 1 | sender's SSRC | ...
type RTCP []byte

// HeaderSize is the size of RTP's fixed header.
const HeaderSize = 12

// Kind is what a datagram holds.
type Kind uint8

// The kinds.
const (
	Other Kind = iota
	IsRTP
	IsRTCP
)

// Classify tells RTP from RTCP by the second byte (RFC 5761 §4). It works on SRTP and SRTCP too.
func Classify(data []byte) Kind {
	switch {
	case len(data) < 8 || data[0]>>6 != 2:
		return Other
	case data[1] >= 192 && data[1] <= 223:
		return IsRTCP
	case len(data) < HeaderSize:
		return Other
	}
	return IsRTP
}

// NewRTP writes a fixed header into buffer, to which the payload is to be appended.
func NewRTP(buffer []byte, payloadType uint8, marked bool, sequence uint16, timestamp, ssrc uint32) RTP {
	if marked {
		payloadType |= 0x80
	}
	out := binary.BigEndian.AppendUint16(append(buffer[:0], 0x80, payloadType), sequence)
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(out, timestamp), ssrc)
}

// PayloadType returns the field without the marker bit.
func (p RTP) PayloadType() uint8 { return p[1] & 0x7f }

// Marked returns the marker bit, with which a talkspurt or an event begins.
func (p RTP) Marked() bool { return p[1]&0x80 != 0 }

// Sequence returns the field.
func (p RTP) Sequence() uint16 { return binary.BigEndian.Uint16(p[2:]) }

// Timestamp returns the field.
func (p RTP) Timestamp() uint32 { return binary.BigEndian.Uint32(p[4:]) }

// SSRC returns the field.
func (p RTP) SSRC() uint32 { return binary.BigEndian.Uint32(p[8:]) }

// Split parts the header, with its CSRCs and extension, from the payload. It fails if the header is cut short.
func (p RTP) Split() (header, payload []byte, ok bool) {
	size := HeaderSize + 4*int(p[0]&0x0f)
	if extended := p[0]&0x10 != 0; extended {
		if size += 4; size <= len(p) {
			size += 4 * int(binary.BigEndian.Uint16(p[size-2:]))
		}
	}
	if size > len(p) {
		return nil, nil, false
	}
	return p[:size], p[size:], true
}

// Payload returns the payload without its padding, or nil if the packet is cut short.
func (p RTP) Payload() []byte {
	_, payload, _ := p.Split()
	if padded := p[0]&0x20 != 0; padded && len(payload) > 0 {
		return payload[:max(0, len(payload)-int(payload[len(payload)-1]))]
	}
	return payload
}

// SetSequence sets the field.
func (p RTP) SetSequence(n uint16) { binary.BigEndian.PutUint16(p[2:], n) }

// SetTimestamp sets the field.
func (p RTP) SetTimestamp(n uint32) { binary.BigEndian.PutUint32(p[4:], n) }

// SetSSRC sets the field.
func (p RTP) SetSSRC(ssrc uint32) { binary.BigEndian.PutUint32(p[8:], ssrc) }

// SSRC returns the sender of the first part.
func (p RTCP) SSRC() uint32 { return binary.BigEndian.Uint32(p[4:]) }
