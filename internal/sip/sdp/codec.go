package sdp

import (
	"slices"
	"strconv"
	"strings"
)

// Codec is one payload type.
type Codec struct {
	_    struct{} `cbor:",toarray"`
	Type uint8
	// Name is the rtpmap's value, such as "opus/48000/2"; empty if that is the usual one for Type.
	Name   string
	Params string // The fmtp's value.
}

// The G.711 codecs, which every phone has and in which music is played.
var (
	PCMU = Codec{Type: 0}
	PCMA = Codec{Type: 8}
)

// Opus has the number that our own offers give it.
var Opus = Codec{Type: firstDynamic, Name: "opus/48000/2"}

const firstDynamic, lastDynamic = 96, 127

// Common is an offer for an end whose peer's codecs are unknown: G.711, G.722, G.729, Opus and DTMF.
var Common = Codecs{PCMU, PCMA, {Type: 9}, {Type: 18}, Opus, {Type: 101}}

// lastStatic is the highest number that RFC 3551 §6 gives to an audio codec. Any higher one may be bound dynamically.
const lastStatic = 18

// usualNames holds RFC 3551's static types, and the dynamic one that nearly every end gives to DTMF.
var usualNames = [256]string{
	0: "PCMU/8000", 3: "GSM/8000", 4: "G723/8000", 5: "DVI4/8000", 6: "DVI4/16000", 7: "LPC/8000", 8: "PCMA/8000",
	9: "G722/8000", 10: "L16/44100/2", 11: "L16/44100", 12: "QCELP/8000", 13: "CN/8000", 14: "MPA/90000",
	15: "G728/8000", 16: "DVI4/11025", 17: "DVI4/22050", 18: "G729/8000", 101: "telephone-event/8000",
}

// Format returns the codec's name, rate and channels.
func (c Codec) Format() string {
	if c.Name != "" {
		return c.Name
	}
	return usualNames[c.Type]
}

// ClockRate returns the rate of the codec's RTP timestamps, or 0 if its name gives none.
func (c Codec) ClockRate() uint32 {
	_, rest, _ := strings.Cut(c.Format(), "/")
	digits, _, _ := strings.Cut(rest, "/")
	rate, _ := strconv.ParseUint(digits, 10, 32)
	return uint32(rate)
}

// Codecs are in order of preference. Lists share memory, so none is changed in place.
type Codecs []Codec

// Has reports whether the codec is listed, under any number.
func (list Codecs) Has(codec Codec) bool { return slices.ContainsFunc(list, codec.Is) }

// where returns the codecs that are wanted. It copies them only if others lie between them.
func (list Codecs) where(wanted func(Codec) bool) Codecs {
	kept, start := list[:0:0], 0
	for i, codec := range list {
		switch {
		case !wanted(codec):
		case len(kept) == 0:
			kept, start = list[i:i+1:i+1], i
		case start+len(kept) == i:
			kept = list[start : i+1 : i+1]
		default:
			kept = append(kept, codec)
		}
	}
	return kept
}

// Only returns the codecs with the given names, in the order of those, and then the ones that carry no speech. A list that
// has none of them is returned whole.
func (list Codecs) Only(names []string) (kept Codecs) {
	for _, name := range names {
		kept = append(kept, list.where(func(c Codec) bool { return c.named(name) && !slices.Contains(kept, c) })...)
	}
	if len(kept) == 0 {
		return list
	}
	return append(kept, list.where(func(c Codec) bool { return !c.Voice() })...)
}

// HasNamed reports whether a codec with any of the names is listed.
func (list Codecs) HasNamed(names []string) bool {
	return slices.ContainsFunc(list, func(c Codec) bool { return slices.ContainsFunc(names, c.named) })
}

// Keypad returns those of the codecs that carry DTMF.
func (list Codecs) Keypad() Codecs {
	return list.where(func(c Codec) bool { return c.named("telephone-event") })
}

// Without returns those of the codecs that other lacks.
func (list Codecs) Without(other Codecs) Codecs {
	return list.where(func(c Codec) bool { return !other.Has(c) })
}

// Shared returns those of the codecs that other has too, or nil if none of them carries speech.
func (list Codecs) Shared(other Codecs) Codecs {
	shared := list.where(other.Has)
	if !slices.ContainsFunc(shared, Codec.Voice) {
		return nil
	}
	return shared
}

// Understands reports whether a receiver with these codecs can take, unchanged, what a sender that uses sent
// may send. Signals such as DTMF that the receiver does not know at all are harmless.
func (list Codecs) Understands(sent Codecs) bool {
	for _, codec := range sent {
		same := func(c Codec) bool { return c.Type == codec.Type && c.Is(codec) }
		if !slices.ContainsFunc(list, same) && (codec.role() != signal || list.Has(codec)) {
			return false
		}
	}
	return true
}

// Renumbers reports whether any of the codecs has another number in other.
func (list Codecs) Renumbers(other Codecs) bool {
	return !list.Understands(other.where(list.Has))
}

// WithRenumbered is With, but gives a codec whose number is taken a free one.
func (list Codecs) WithRenumbered(more Codecs) Codecs {
	list = list.With(more)
	for _, codec := range more {
		for number := uint8(firstDynamic); !list.Has(codec) && number <= lastDynamic; number++ {
			list = list.With(Codecs{{Type: number, Name: codec.Format(), Params: codec.Params}})
		}
	}
	return list
}

// With returns the codecs followed by those of more that they lack, and whose numbers are free.
func (list Codecs) With(more Codecs) Codecs {
	known := func(c Codec) bool {
		return list.Has(c) || slices.ContainsFunc(list, func(other Codec) bool { return other.Type == c.Type })
	}
	return slices.Concat(list, slices.DeleteFunc(slices.Clone(more), known))
}
