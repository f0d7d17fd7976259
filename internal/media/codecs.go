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
		return 48_000 // RFC 7587 // The payload types of G.7114.1.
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
	case name == "telephone-event":
		if free := slices.Index(c.Keypad[:], 0); free >= 0 {
			c.Keypad[free] = payloadType
		}
	}
	if c.Play == NoCodec {
		c.Play = codec
	}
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
	}
	return NoCodec
}

// IsKeypad reports whether the payload type carries RFC 4733's events.
func (c *Codecs) IsKeypad(payloadType uint8) bool {
	return payloadType != 0 && slices.Contains(c.Keypad[:], payloadType)
}
