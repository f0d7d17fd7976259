package sounds

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"math"
	"slices"

	"github.com/zaf/g711"

	"stayline/internal/base/ident"
	"stayline/internal/media"
)

// MaxSamples is MaxLength in samples, and so in bytes.
const MaxSamples = media.PartBytes

// Chunk is a media.Chunk as it is stored.
type Chunk struct {
	Epoch  ident.Epoch       `cbor:"1,keyasint" level:"2"`
	Holder ident.Incarnation `cbor:"2,keyasint" level:"2"`
	Offset int64             `cbor:"3,keyasint" level:"2"`
	Audio  []byte            `cbor:"4,keyasint" level:"2"`
}

// ChunkOf leaves out what is the same for all of a recording.
func ChunkOf(c media.Chunk) Chunk { return Chunk{c.Epoch, c.Holder, c.Offset, c.Audio} }

// Fits reports whether the chunk lies within the longest recording.
func (c Chunk) Fits() bool { return c.Offset >= 0 && c.Offset <= MaxSamples-int64(len(c.Audio)) }

// InOrder returns each of a recording's chunks once, a later owner's or holder's last.
func InOrder(chunks []Chunk) []Chunk {
	order := func(a, b Chunk) int {
		if c := cmp.Or(cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(a.Holder, b.Holder), cmp.Compare(a.Offset, b.Offset)); c != 0 {
			return c
		}
		return bytes.Compare(a.Audio, b.Audio)
	}
	chunks = slices.DeleteFunc(slices.Clone(chunks), func(c Chunk) bool { return len(c.Audio) == 0 || !c.Fits() })
	slices.SortFunc(chunks, order)
	return slices.CompactFunc(chunks, func(a, b Chunk) bool { return order(a, b) == 0 })
}

// Join lays a recording's chunks, which may come in any order and more than once, into one run of samples.
// That begins with the first, since a tap's time runs through the beep. Where they overlap, a later owner's or holder's counts.
func Join(chunks []Chunk) []byte {
	chunks = InOrder(chunks)
	from, until := MaxSamples, int64(0)
	for _, c := range chunks {
		from, until = min(from, c.Offset), max(until, c.Offset+int64(len(c.Audio)))
	}
	audio := bytes.Repeat([]byte{media.Quiet}, int(max(0, until-from)))
	for _, c := range chunks {
		copy(audio[c.Offset-from:], c.Audio)
	}
	return audio
}

// Ended reports whether a recording's chunks show that no more are on the way: an end mark follows all of the sound, and
// is no sooner than until. An earlier holder is dead by then, or has found the store working too.
func Ended(chunks []Chunk, until int64) bool {
	marked := int64(-1)
	for _, c := range chunks {
		if len(c.Audio) > 0 {
			until = max(until, c.Offset+int64(len(c.Audio)))
		} else {
			marked = max(marked, c.Offset)
		}
	}
	return marked >= max(0, until)
}

// NewFile returns the file with these contents.
func NewFile(id ID, audio []byte) File {
	hash := sha256.Sum256(audio)
	return File{ID: id, Samples: len(audio), Sum: hex.EncodeToString(hash[:sha256.Size/2])}
}

// Is reports whether these are the file's contents.
func (f File) Is(audio []byte) bool { return NewFile(f.ID, audio) == File{f.ID, f.Samples, f.Sum, 0} }

// WAV returns a file's contents as 16-bit PCM, which every player takes.
func WAV(audio []byte) []byte {
	return append(WAVHeader(1, int64(len(audio)), 0), g711.DecodeUlaw(audio)...)
}

// WAVHeader comes before so many samples of 16 bits, after which the file has so many more bytes. Past 4 GiB it has the
// greatest sizes that it can, with which players read to the end.
func WAVHeader(channels uint16, samples int64, after int) []byte {
	const header, pcm, bits = 44, 1, 16
	le, size := binary.LittleEndian, func(bytes int64) uint32 { return uint32(min(bytes, math.MaxUint32)) }
	wav := le.AppendUint32([]byte("RIFF"), size(header-8+2*samples+int64(after)))
	wav = le.AppendUint16(le.AppendUint16(append(wav, "WAVEfmt \x10\x00\x00\x00"...), pcm), channels)
	wav = le.AppendUint32(le.AppendUint32(wav, media.SampleRate), 2*uint32(channels)*media.SampleRate)
	wav = le.AppendUint16(le.AppendUint16(wav, 2*channels), bits)
	return le.AppendUint32(append(wav, "data"...), size(2*samples))
}
