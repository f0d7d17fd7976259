// Package wav reads a WAV file as the 8 kHz mono audio that calls carry.
package wav

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/zaf/g711"
)

const rate = 8000

// The format tags of RFC 2361.
const (
	tagPCM        = 1
	tagFloat      = 3
	tagALaw       = 6
	tagMuLaw      = 7
	tagExtensible = 0xfffe
)

type format struct {
	Tag, Channels        uint16
	Rate, BytesPerSecond uint32
	FrameSize, Bits      uint16
}

// Decode returns 16-bit little-endian samples. It refuses audio that lasts longer than limit.
func Decode(file []byte, limit time.Duration) ([]byte, error) {
	f, data, err := parse(file)
	if err != nil {
		return nil, err
	}
	read, size := sampleReader(f), int(f.Bits/8)
	if read == nil {
		return nil, fmt.Errorf("its encoding (format %d, %d bits) is not supported; save it as 16-bit PCM", f.Tag, f.Bits)
	}
	if f.Channels == 0 || f.Rate < rate || f.Rate > 384000 {
		return nil, fmt.Errorf("it has %d channels at %d Hz; save it at 8,000 to 384,000 Hz", f.Channels, f.Rate)
	}
	// The header does not say which end of a wider frame is padding.
	if int(f.FrameSize) > size*int(f.Channels) && (f.Bits == 24 || f.BytesPerSecond == f.Rate*uint32(f.FrameSize)) {
		return nil, fmt.Errorf("its samples of %d bits are padded to %d bytes; save it as 16-bit PCM", f.Bits, f.FrameSize/f.Channels)
	}
	frames := len(data) / size / int(f.Channels)
	if length := time.Duration(frames) * time.Second / time.Duration(f.Rate); length > limit || length < 20*time.Millisecond {
		return nil, fmt.Errorf("it lasts %v; music must last between 20ms and %v", length.Round(time.Millisecond), limit)
	}
	mono := make([]float32, frames)
	for i := range frames * int(f.Channels) {
		mono[i/int(f.Channels)] += read(data[i*size:]) / float32(f.Channels)
	}
	var audio []byte
	for _, sample := range resample(mono, int(f.Rate)) {
		audio = binary.LittleEndian.AppendUint16(audio, uint16(int16(min(max(sample*(1<<15), math.MinInt16), math.MaxInt16))))
	}
	return audio, nil
}

func parse(file []byte) (f format, data []byte, err error) {
	if len(file) < 12 || string(file[:4]) != "RIFF" || string(file[8:12]) != "WAVE" {
		return f, nil, errors.New("it is not a WAV file")
	}
	for rest := file[12:]; len(rest) >= 8; {
		// A recorder that streams leaves the last length too large.
		name, length := string(rest[:4]), min(int(binary.LittleEndian.Uint32(rest[4:])), len(rest)-8)
		content := rest[8:][:length]
		switch name {
		case "fmt ":
			if _, err := binary.Decode(content, binary.LittleEndian, &f); err != nil {
				return f, nil, errors.New("its format section is cut short")
			}
			if f.Tag == tagExtensible && length >= 26 {
				f.Tag = binary.LittleEndian.Uint16(content[24:])
			}
		case "data":
			data, err = audioIn(rest[8:], length)
			return f, data, err
		}
		rest = rest[min(8+length+length%2, len(rest)):]
	}
	return f, nil, errors.New("it holds no audio")
}

func sampleReader(f format) func([]byte) float32 {
	switch size := int(f.Bits / 8); {
	case f.Tag == tagPCM && f.Bits == 8:
		return func(b []byte) float32 { return (float32(b[0]) - 128) / 128 }
	case f.Tag == tagPCM && slices.Contains([]uint16{16, 24, 32, 64}, f.Bits):
		return func(b []byte) float32 { return float32(int16(binary.LittleEndian.Uint16(b[size-2:]))) / (1 << 15) }
	case f.Tag == tagFloat && f.Bits == 32:
		return func(b []byte) float32 { return math.Float32frombits(binary.LittleEndian.Uint32(b)) }
	case f.Tag == tagFloat && f.Bits == 64:
		return func(b []byte) float32 { return float32(math.Float64frombits(binary.LittleEndian.Uint64(b))) }
	case f.Tag == tagALaw && f.Bits == 8:
		return func(b []byte) float32 { return float32(g711.DecodeAlawFrame(b[0])) / (1 << 15) }
	case f.Tag == tagMuLaw && f.Bits == 8:
		return func(b []byte) float32 { return float32(g711.DecodeUlawFrame(b[0])) / (1 << 15) }
	}
	return nil
}

// resample applies a windowed sinc, without which treble would fold back into the telephone band as noise.
func resample(input []float32, from int) []float32 {
	if from == rate {
		return input
	}
	const cutoff, halfWidth = 3600.0, 16 // In Hz, and in output samples.
	reach := halfWidth * from / rate
	kernels := map[int][]float32{} // By the phase of an output sample between two input samples.
	output := make([]float32, len(input)*rate/from)
	for i := range output {
		centre, phase := i*from/rate, i*from%rate
		kernel := kernels[phase]
		if kernel == nil {
			for j := -reach; j <= reach; j++ {
				distance := float64(j) - float64(phase)/rate + 1e-9
				window := 0.5 + 0.5*math.Cos(math.Pi*distance/float64(reach+1))
				kernel = append(kernel, float32(window*math.Sin(2*math.Pi*cutoff*distance/float64(from))/(math.Pi*distance)))
			}
			kernels[phase] = kernel
		}
		for j := max(0, centre-reach); j <= min(len(input)-1, centre+reach); j++ {
			output[i] += input[j] * kernel[j-centre+reach]
		}
	}
	return output
}
