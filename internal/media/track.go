package media

import (
	"bytes"
	"cmp"
	"iter"
	"strconv"
	"time"
)

// Track records a conversation at one of its anchors: what the end sends on one channel, and what it is sent on the other.
// Its chunks have a byte of each channel in turn, and their offsets count bytes.
type Track struct {
	// File names the recording. Empty records nothing.
	File string `cbor:"1,keyasint,omitempty"`
	// From is the time of offset 0.
	From Instant `cbor:"2,keyasint,omitempty"`
	// Channel is that of the end's own speech: 0 or 1.
	Channel uint8 `cbor:"3,keyasint,omitempty"`
	// While it is Paused, no packet is even copied.
	Paused bool `cbor:"4,keyasint,omitempty"`
	// Opus has that codec's payload type on each channel, or 0.
	Opus [Channels]uint8 `cbor:"5,keyasint,omitzero"`
	// PCMU and PCMA do so for G.711 under a dynamic one.
	PCMU [Channels]uint8 `cbor:"6,keyasint,omitzero" level:"3"`
	PCMA [Channels]uint8 `cbor:"7,keyasint,omitzero" level:"3"`
	// Retry, with Paused, is when a recording that the store has refused is next offered. The anchor keeps the sound from then on,
	// and stores it if its next Track is the same but runs. So a slow write does not put the recording off.
	Retry Instant `cbor:"8,keyasint,omitempty" level:"5"`
}

// Add takes each codec that a channel may have, with its rtpmap's value.
func (t *Track) Add(channel, payloadType uint8, format string) {
	var one Codecs
	one.Add(payloadType, format)
	if t.Opus[channel] = cmp.Or(t.Opus[channel], one.Opus); one.Play == PCMU {
		t.PCMU[channel] = cmp.Or(t.PCMU[channel], one.G711)
	} else {
		t.PCMA[channel] = cmp.Or(t.PCMA[channel], one.G711)
	}
}

// CodecOf returns that of a payload type on a channel.
func (t *Track) CodecOf(channel, payloadType uint8) Codec {
	switch payloadType {
	case TypePCMU, t.PCMU[channel]:
		return PCMU
	case TypePCMA, t.PCMA[channel]:
		return PCMA
	case t.Opus[channel]:
		return Opus
	}
	return NoCodec
}

const (
	// Channels is how many a Track has.
	Channels = 2
	// Absent stands in a Track for a sample that never came. It is µ-law's second zero, and so plays as Quiet does.
	Absent = 0x7f
	// Quiet is a sample of silence.
	Quiet = 0xff
	// PartBytes is the size of the parts in which a Track is stored, so that no file need be longer.
	PartBytes = int64(time.Hour/time.Second) * SampleRate
)

// Runs reports whether the anchor is to record.
func (t *Track) Runs() bool { return t.File != "" && !t.Paused }

// Listens reports whether it runs, or may turn out to have.
func (t *Track) Listens() bool { return t.Runs() || t.Retry != 0 }

// PartName returns the File of the chunks in one part of a recording.
func PartName(file string, part int64) string {
	if part == 0 {
		return file
	}
	return file + "." + strconv.FormatInt(part, 10)
}

// LossMarks yields the chunks which say that one channel of a Track lacks some speech between two samples, whatever other sound it
// has there. Each runs from one of that channel's bytes to another, and so has an odd length. All of it is Absent.
func (c Chunk) LossMarks(channel int, from, until int64) iter.Seq[Chunk] {
	const most = 10 * SampleRate // It divides a part.
	return func(yield func(Chunk) bool) {
		for from = max(0, from); from < until; {
			mark, offset, length := c, Channels*from+int64(channel), min(until-from, most-from%most)
			mark.File, mark.Offset = PartName(c.File, offset/PartBytes), offset%PartBytes
			if mark.Audio, from = bytes.Repeat([]byte{Absent}, int(Channels*length-1)), from+length; !yield(mark) {
				return
			}
		}
	}
}

// MarksLoss reports whether the audio of a Track's chunk is that of one of the LossMarks.
func MarksLoss(audio []byte) bool {
	return len(audio)%Channels == 1 && bytes.Count(audio, []byte{Absent}) == len(audio)
}

// DoubtMarks is LossMarks for a stretch that is filled with silence on no more than its sender's word. The first byte of each is Quiet.
func (c Chunk) DoubtMarks(channel int, from, until int64) iter.Seq[Chunk] {
	return func(yield func(Chunk) bool) {
		for mark := range c.LossMarks(channel, from, until) {
			if mark.Audio[0] = Quiet; !yield(mark) {
				return
			}
		}
	}
}

// MarksDoubt reports whether the audio of a Track's chunk is that of one of the DoubtMarks.
func MarksDoubt(audio []byte) bool { return len(audio)%Channels == 1 && audio[0] == Quiet }

// Parts takes a stretch of a Track, and yields what each part has of it.
func (c Chunk) Parts() iter.Seq[Chunk] {
	return func(yield func(Chunk) bool) {
		for len(c.Audio) > 0 {
			part := c
			part.File, part.Offset = PartName(c.File, c.Offset/PartBytes), c.Offset%PartBytes
			length := min(int64(len(c.Audio)), PartBytes-part.Offset)
			if part.Audio, c.Audio, c.Offset = c.Audio[:length], c.Audio[length:], c.Offset+length; !yield(part) {
				return
			}
		}
	}
}
