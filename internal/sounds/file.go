package sounds

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"slices"
	"time"

	"github.com/zaf/g711"

	"stayline/internal/base/ident"
	"stayline/internal/media"
)

const (
	// MaxSamples is MaxLength in samples, and so in bytes.
	MaxSamples = int64(MaxLength/time.Second) * media.SampleRate
	silence    = 0xff
)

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

// Join lays a recording's chunks, which may come in any order and more than once, into one run of samples.
// That begins with the first, since a tap's time runs through the beep. Where they overlap, a later owner's or holder's counts.
func Join(chunks []Chunk) []byte {
	chunks = slices.DeleteFunc(slices.Clone(chunks), func(c Chunk) bool { return len(c.Audio) == 0 || !c.Fits() })
	slices.SortFunc(chunks, func(a, b Chunk) int {
		return cmp.Or(cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(a.Holder, b.Holder), cmp.Compare(a.Offset, b.Offset))
	})
	from, until := MaxSamples, int64(0)
	for _, c := range chunks {
		from, until = min(from, c.Offset), max(until, c.Offset+int64(len(c.Audio)))
	}
	audio := bytes.Repeat([]byte{silence}, int(max(0, until-from)))
	for _, c := range chunks {
		copy(audio[c.Offset-from:], c.Audio)
	}
	return audio
}

// NewFile returns the file with these contents.
func NewFile(id ID, audio []byte) File {
	hash := sha256.Sum256(audio)
	return File{ID: id, Samples: len(audio), Sum: hex.EncodeToString(hash[:sha256.Size/2])}
}

// Is reports whether these are the file's contents.
func (f File) Is(audio []byte) bool { return NewFile(f.ID, audio) == f }

// WAV returns a file's contents as 16-bit PCM, which every player takes.
func WAV(audio []byte) []byte {
	const header = 44
	le, size := binary.LittleEndian, uint32(2*len(audio))
	wav := le.AppendUint32(append(make([]byte, 0, header+size), "RIFF"...), header-8+size)
	wav = append(wav, "WAVEfmt \x10\x00\x00\x00\x01\x00\x01\x00"...) // 16 bytes that begin with PCM and one channel.
	wav = le.AppendUint32(le.AppendUint32(wav, media.SampleRate), 2*media.SampleRate)
	wav = le.AppendUint32(append(wav, "\x02\x00\x10\x00data"...), size) // Two bytes a frame, 16 bits a sample.
	return append(wav, g711.DecodeUlaw(audio)...)
}
