package sdp

import (
	"slices"
	"strings"
)

// This file has all that is known of what a payload is. Every offer, answer and conversion compares codecs by it.

// role is what a payload does in a call.
type role uint8

const (
	speech role = iota
	// wrapper carries another codec's speech. It makes no call by itself, and its receiver must know it.
	wrapper
	// signal accompanies speech, and a receiver that does not know it loses nothing but the signal.
	signal
)

// signals are comfort noise, tones (RFC 4733), the modem signals of Cisco and of ITU-T V.150.1, and repairs (RFC 4588).
var signals = []string{"cn", "tone", "nse", "x-nse", "v150fw", "noaudio", "no-op", "rtx"}

// packing has the parameters that change the layout of a packet, which an answer must keep as offered.
type packing struct {
	octetAligned, crc, sorted, interleaved bool   // AMR and AMR-WB (RFC 4867 §8.3.1).
	bitrate                                string // G.722.1 (RFC 5577 §5.1).
}

// encoding leaves out a count of one channel, which is optional.
func (c Codec) encoding() (name, clock string) {
	name, clock, _ = strings.Cut(c.Format(), "/")
	return name, strings.TrimSuffix(clock, "/1")
}

func (c Codec) named(name string) bool {
	if c.Type <= lastStatic && c.Name != "" && (Codec{Type: c.Type}).named(name) {
		return true // Ends spell static types in many ways.
	}
	own, _ := c.encoding()
	return strings.EqualFold(own, name)
}

// role takes a name that it does not know for speech, so that any codec which both ends have passes.
func (c Codec) role() role {
	if c.Name == "" {
		return usualRoles[c.Type]
	}
	return c.roleByName()
}

var usualRoles = func() (roles [len(usualNames)]role) {
	for number := range roles {
		roles[number] = Codec{Type: uint8(number)}.roleByName()
	}
	return roles
}()

func (c Codec) roleByName() role {
	name, _ := c.encoding()
	is := func(other string) bool { return strings.EqualFold(name, other) }
	endsIn := func(end string) bool { return strings.EqualFold(name[max(0, len(name)-len(end)):], end) }
	switch {
	case is("red"), is("fwdred"):
		return wrapper
	case slices.ContainsFunc(signals, is), endsIn("-event"), endsIn("fec"):
		return signal
	}
	return speech
}

func (c Codec) packing() (p packing) {
	switch {
	case c.named("AMR"), c.named("AMR-WB"):
		p.crc, p.sorted, p.interleaved = c.param("crc") == "1", c.param("robust-sorting") == "1", c.param("interleaving") != ""
		p.octetAligned = c.param("octet-align") == "1" || p.crc || p.sorted || p.interleaved
	case c.named("G7221"):
		p.bitrate = c.param("bitrate")
	}
	return p
}

// param returns the value of one of the fmtp's parameters, or "".
func (c Codec) param(name string) string {
	for pair := range strings.SplitSeq(c.Params, ";") {
		if key, value, _ := strings.Cut(pair, "="); strings.EqualFold(strings.TrimSpace(key), name) {
			return strings.TrimSpace(value)
		}
	}
	return ""
}

// Is reports whether each codec's packets can be read as the other's, whatever their numbers.
func (c Codec) Is(other Codec) bool {
	if c.Type == other.Type && c.Type <= lastStatic {
		return true // Ends spell static types in many ways, such as G729a.
	}
	if c.Name == "" && other.Name == "" { // No usual name has two spellings, or a packing.
		return usualNames[c.Type] == usualNames[other.Type]
	}
	if c.Name == other.Name && c.Params == other.Params {
		return true
	}
	name, clock := c.encoding()
	otherName, otherClock := other.encoding()
	return strings.EqualFold(name, otherName) && clock == otherClock && c.packing() == other.packing()
}

// Voice is false for the payloads that only accompany speech.
func (c Codec) Voice() bool { return c.role() == speech }
