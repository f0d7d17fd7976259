package interop

import (
	"encoding/binary"
	"math"
	"math/cmplx"
)

// Audio is 16-bit mono at 8 kHz.
const (
	sampleRate  = 8000
	secondBytes = 2 * sampleRate
	frameBytes  = secondBytes / 50
)

// toneFile returns a WAV file with a tone.
func toneFile(hertz float64, seconds uint32) []byte {
	size := seconds * secondBytes
	le := binary.LittleEndian
	wav := append(le.AppendUint32([]byte("RIFF"), 36+size), "WAVEfmt \x10\x00\x00\x00\x01\x00\x01\x00"...)
	wav = append(le.AppendUint32(le.AppendUint32(wav, sampleRate), secondBytes), "\x02\x00\x10\x00data"...)
	wav = le.AppendUint32(wav, size)
	for i := range size / 2 {
		wav = le.AppendUint16(wav, uint16(int16(8000*math.Sin(2*math.Pi*hertz*float64(i)/sampleRate))))
	}
	return wav
}

// measure returns a frame's mean amplitude, and the share of its energy that is at one frequency.
func measure(frame []byte, hertz float64) (level, share float64) {
	var energy float64
	var component complex128
	count := len(frame) / 2
	for i := range count {
		sample := float64(int16(binary.LittleEndian.Uint16(frame[2*i:])))
		energy += sample * sample
		component += cmplx.Rect(sample, 2*math.Pi*hertz*float64(i)/sampleRate)
	}
	return math.Sqrt(energy / float64(count)), 2 * math.Pow(cmplx.Abs(component), 2) / float64(count) / max(energy, 1)
}

// sound tells whether a frame is what a test listens for.
type sound func(frame []byte) bool

const audible = 100

func tone(hertz float64) sound {
	return func(frame []byte) bool {
		level, share := measure(frame, hertz)
		return level > audible && share > 0.8
	}
}

// music is anything audible in which none of the phones' tones has much part.
func music(frame []byte) bool {
	for _, hertz := range tones {
		if level, share := measure(frame, hertz); level < audible || share > 0.2 {
			return false
		}
	}
	return true
}
