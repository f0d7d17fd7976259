package sounds

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"slices"
	"time"
)

const (
	maxSamples  = int(MaxLength/time.Second) * Rate
	headerBytes = 44
)

// Join lays a recording's chunks, which may come in any order and more than once, into one run of samples.
func Join(chunks []Chunk) []int16 {
	chunks = slices.DeleteFunc(slices.Clone(chunks), func(c Chunk) bool {
		return len(c.Samples) == 0 || c.Offset < 0 || c.Offset > maxSamples-len(c.Samples)
	})
	slices.SortStableFunc(chunks, func(a, b Chunk) int { return cmp.Compare(a.Epoch, b.Epoch) })
	length := 0
	for _, c := range chunks {
		length = max(length, c.Offset+len(c.Samples))
	}
	samples := make([]int16, length)
	for _, c := range chunks {
		copy(samples[c.Offset:], c.Samples)
	}
	return samples
}

// Stopped reports whether the chunks include a Last one.
func Stopped(chunks []Chunk) bool {
	return slices.ContainsFunc(chunks, func(c Chunk) bool { return c.Last })
}

// NewFile returns a recording's file and its contents, which are a WAV that any player takes.
func NewFile(id ID, samples []int16) (File, []byte) {
	le, size := binary.LittleEndian, uint32(2*len(samples))
	wav := le.AppendUint32(append(make([]byte, 0, headerBytes+size), "RIFF"...), headerBytes-8+size)
	wav = append(wav, "WAVEfmt \x10\x00\x00\x00\x01\x00\x01\x00"...) // 16 bytes that begin with PCM and one channel.
	wav = le.AppendUint32(le.AppendUint32(wav, Rate), 2*Rate)
	wav = le.AppendUint32(append(wav, "\x02\x00\x10\x00data"...), size) // Two bytes a frame, 16 bits a sample.
	wav = AppendSamples(wav, samples)
	return File{ID: id, Samples: len(samples), Sum: sum(wav)}, wav
}

// Bytes is the size of the file's WAV.
func (f File) Bytes() int64 { return int64(headerBytes + 2*f.Samples) }

// Is reports whether these are the file's contents.
func (f File) Is(wav []byte) bool { return int64(len(wav)) == f.Bytes() && sum(wav) == f.Sum }

// SamplesOf reads contents that a File has vouched for.
func SamplesOf(wav []byte) []int16 { return ReadSamples(wav[headerBytes:]) }

// AppendSamples encodes samples as a WAV has them.
func AppendSamples(data []byte, samples []int16) []byte {
	data, _ = binary.Append(data, binary.LittleEndian, samples) // It fails only for other types.
	return data
}

// ReadSamples undoes AppendSamples.
func ReadSamples(data []byte) []int16 {
	samples := make([]int16, len(data)/2)
	_, _ = binary.Decode(data, binary.LittleEndian, samples) // There is enough data.
	return samples
}

func sum(wav []byte) string {
	hash := sha256.Sum256(wav)
	return hex.EncodeToString(hash[:sha256.Size/2])
}
