package media

import (
	"slices"
	"strings"
)

// Codecs has the payload types of an end whose audio the cluster itself makes or reads.
type Codecs struct {
	// Play is the codec in which prompts are sent. Without one they are silent, and take their time all the same.
	Play Codec `cbor:"1,keyasint,omitempty"`
	// Opus is that codec's payload type, and Keypad has those of RFC 4733's events. 0 is none.
	Opus   uint8    `cbor:"2,keyasint,omitempty"`
	Keypad [3]uint8 `cbor:"3,keyasint,omitzero"`
	// KeypadKHz has the clock of each of those that does not have Play's.
	KeypadKHz [3]uint8 `cbor:"4,keyasint,omitzero" level:"3"`
	// G711 is Play's payload type, for an end that has no other codec than G.711 under a dynamic one.
	G711 uint8 `cbor:"5,keyasint,omitempty" level:"3"`
}

// Codec is one that the cluster can play and record.
type Codec uint8

// The codecs. The values are stored.
const (
	NoCodec Codec = iota
	PCMU
	PCMA
	Opus
)

// ClockRate is that of the codec's RTP timestamps.
func (c Codec) ClockRate() uint32 {
	if c == Opus {
		return 48_000 // RFC 7587 §4.1.
	}
	return SampleRate
}

// The payload types of G.711 (RFC 3551 §6).
const (
	TypePCMU = 0
	TypePCMA = 8
)

// Add takes each of a session's codecs in order of preference, with its rtpmap's value, such as "opus/48000/2".
func (c *Codecs) Add(payloadType uint8, format string) {
	codec := NoCodec
	switch name, _, _ := strings.Cut(strings.ToLower(format), "/"); {
	case payloadType == TypePCMU:
		codec = PCMU
	case payloadType == TypePCMA:
		codec = PCMA
	case name == "opus" && c.Opus == 0:
		codec, c.Opus = Opus, payloadType
	case name == "pcmu" && c.Play == NoCodec:
		c.Play, c.G711 = PCMU, payloadType
	case name == "pcma" && c.Play == NoCodec:
		c.Play, c.G711 = PCMA, payloadType
	}
	if c.Play == NoCodec || c.G711 != 0 && codec != NoCodec {
		c.Play, c.G711 = codec, 0
	}
}

// AddKeypad takes each of a session's payload types for keys, after its other codecs, and keeps the first three.
func (c *Codecs) AddKeypad(payloadType uint8, clockRate uint32) {
	free := slices.Index(c.Keypad[:], 0)
	if free < 0 || c.IsKeypad(payloadType) {
		return
	}
	if c.Keypad[free] = payloadType; clockRate != c.Play.ClockRate() {
		c.KeypadKHz[free] = uint8(clockRate / 1000)
	}
}

// KeypadRate returns the clock rate of one of the payload types for keys.
func (c *Codecs) KeypadRate(payloadType uint8) uint32 {
	if i := slices.Index(c.Keypad[:], payloadType); i >= 0 && c.KeypadKHz[i] != 0 {
		return uint32(c.KeypadKHz[i]) * 1000
	}
	return c.Play.ClockRate()
}

// Of returns the codec of a payload type that the end sends.
func (c *Codecs) Of(payloadType uint8) Codec {
	switch payloadType {
	case TypePCMU:
		return PCMU
	case TypePCMA:
		return PCMA
	case c.Opus:
		return Opus
	case c.G711:
		return c.Play
	}
	return NoCodec
}

// IsKeypad reports whether the payload type carries RFC 4733's events.
func (c *Codecs) IsKeypad(payloadType uint8) bool {
	return payloadType != 0 && slices.Contains(c.Keypad[:], payloadType)
}
