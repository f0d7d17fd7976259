// Package sdp reads and writes the session descriptions of RFC 3264, reduced to the one audio stream that
// we relay. Nothing else of an end's description reaches the other end.
package sdp

import (
	"cmp"
	"net/netip"
	"slices"
	"strconv"
)

// ContentType is the media type of a description.
const ContentType = "application/sdp"

// The RTP profiles that we offer.
const (
	Plain  = "" // RTP/AVP.
	Secure = "RTP/SAVP"
)

// Description is one side's view of a session.
type Description struct {
	// RTP is unset when the address is 0.0.0.0 or ::, or is a name. Named then has the latter.
	RTP   netip.AddrPort `cbor:"1,keyasint,omitzero"`
	Named Named          `cbor:"140,keyasint,omitzero" level:"1"`
	// RTCPPort is set when RTCP is not on the port after RTP's (RFC 3605).
	RTCPPort uint16 `cbor:"2,keyasint,omitempty"`
	// RTCPHost is set when it is not at RTP's address.
	RTCPHost  netip.Addr `cbor:"142,keyasint,omitzero" level:"3"`
	Codecs    Codecs     `cbor:"3,keyasint,omitempty"`
	Ptime     int        `cbor:"4,keyasint,omitempty"`
	Direction Direction  `cbor:"5,keyasint,omitempty"`
	Profile   string     `cbor:"6,keyasint,omitempty"`
	Crypto    Crypto     `cbor:"7,keyasint,omitzero"`
	// WebRTC goes with the suite DTLS. An end's description then has no address, since ICE finds that.
	WebRTC *WebRTC `cbor:"141,keyasint,omitempty" level:"2"`
	// Declined holds the m= lines of the other streams, with port 0, and for WebRTC their a=mid. The audio stream comes before the one
	// at Position, since streams never change places (RFC 3264 §8).
	Declined []string `cbor:"8,keyasint,omitempty"`
	Position int      `cbor:"9,keyasint,omitempty"`
}

// Named is an address for RTP that has yet to be looked up (RFC 8866 §5.7).
type Named struct {
	Host string `cbor:"1,keyasint"`
	Port uint16 `cbor:"2,keyasint"`
}

// Known reports whether there is a description.
func (d *Description) Known() bool { return len(d.Codecs) > 0 }

// RTCP returns where RTCP is to be sent.
func (d *Description) RTCP() netip.AddrPort {
	return netip.AddrPortFrom(cmp.Or(d.RTCPHost, d.RTP.Addr()), cmp.Or(d.RTCPPort, d.RTP.Port()+1))
}

// Equal reports whether two descriptions say the same.
func (d *Description) Equal(other *Description) bool {
	return d.RTP == other.RTP && d.Named == other.Named && d.RTCPPort == other.RTCPPort && d.RTCPHost == other.RTCPHost && slices.Equal(d.Codecs, other.Codecs) &&
		d.Ptime == other.Ptime && d.Direction == other.Direction && d.Profile == other.Profile &&
		d.Crypto == other.Crypto && d.WebRTC.equal(other.WebRTC) && slices.Equal(d.Declined, other.Declined) && d.Position == other.Position
}

// Direction says which ways the describer wants audio to flow.
type Direction uint8

// The directions. The first bit withholds sending and the second receiving.
const (
	SendRecv Direction = iota
	RecvOnly
	SendOnly
	Inactive
)

var directionNames = []string{"sendrecv", "recvonly", "sendonly", "inactive"}

func (d Direction) String() string { return directionNames[d] }

// Receives reports whether the describer takes audio.
func (d Direction) Receives() bool { return d&SendOnly == 0 }

// Mirror returns the most that an answer to this direction may say (RFC 3264 §6.1).
func (d Direction) Mirror() Direction { return d>>1 | d&1<<1 }

// Origin is our o= line. Only its version may change in a session (RFC 3264 §8).
type Origin struct {
	Session uint32     `cbor:"1,keyasint"`
	Version uint32     `cbor:"2,keyasint"`
	Address netip.Addr `cbor:"3,keyasint"`
}

// appendConnection appends an address as the o= and c= lines give it.
func appendConnection(text []byte, ip netip.Addr) []byte {
	if ip.Is6() {
		return ip.AppendTo(append(text, "IN IP6 "...))
	}
	return ip.AppendTo(append(text, "IN IP4 "...))
}

// Write returns the description as text.
func (d *Description) Write(origin Origin) []byte {
	text := make([]byte, 0, 384)
	line := func(parts ...string) { text = appendLine(text, parts...) }
	text = strconv.AppendUint(append(text, "v=0\r\no=- "...), uint64(origin.Session), 10)
	text = strconv.AppendUint(append(text, ' '), uint64(origin.Version), 10)
	text = appendConnection(append(text, ' '), origin.Address)
	text = appendConnection(append(text, "\r\ns=-\r\nc="...), d.RTP.Addr())
	line("\r\nt=0 0")
	if d.WebRTC != nil {
		line(d.WebRTC.sessionLines())
	}
	for _, stream := range d.Declined[:d.Position] {
		line("m=", d.otherStream(stream))
	}
	if d.Codecs.Fax() {
		text = append(text, d.faxLines()...)
	} else {
		text = d.appendAudio(text)
	}
	line("a=", d.Direction.String())
	for _, stream := range d.Declined[d.Position:] {
		line("m=", d.otherStream(stream))
	}
	return text
}

func number[N int | uint8 | uint16 | uint32](n N) string { return strconv.FormatInt(int64(n), 10) }

func (d *Description) appendAudio(text []byte) []byte {
	text = strconv.AppendUint(append(text, "m=audio "...), uint64(d.RTP.Port()), 10)
	text = append(append(text, ' '), cmp.Or(d.Profile, "RTP/AVP")...)
	for _, codec := range d.Codecs {
		text = strconv.AppendUint(append(text, ' '), uint64(codec.Type), 10)
	}
	text = appendLine(text)
	for _, codec := range d.Codecs {
		text = appendLine(text, "a=rtpmap:", number(codec.Type), " ", codec.Format())
		if codec.Params != "" {
			text = appendLine(text, "a=fmtp:", number(codec.Type), " ", codec.Params)
		}
	}
	if d.Ptime != 0 {
		text = appendLine(text, "a=ptime:", number(d.Ptime))
	}
	if d.WebRTC != nil {
		text = appendLine(text, d.webRTCLines())
	} else if d.Crypto.Suite != "" {
		text = appendLine(text, "a=crypto:", number(d.Crypto.Tag), " ", d.Crypto.Suite, " inline:", d.Crypto.Key)
	}
	return text
}

func appendLine(text []byte, parts ...string) []byte {
	for _, part := range parts {
		text = append(text, part...)
	}
	return append(text, "\r\n"...)
}
