package wav

import (
	"encoding/binary"
	"math"
	"strings"
	"testing"
	"time"
)

// tone is one second at half of full scale, behind a section of odd length.
func tone(f format, hertz float64) []byte {
	file, _ := binary.Append([]byte("RIFF\x00\x00\x00\x00WAVELIST\x01\x00\x00\x00x\x00fmt \x10\x00\x00\x00"), binary.LittleEndian, f)
	file = append(file, "data\xff\xff\xff\xff"...)
	for i := range int(f.Rate) * int(f.Channels) {
		level := 0.5 * math.Sin(2*math.Pi*hertz*float64(i/int(f.Channels))/float64(f.Rate))
		bits := uint64(int64(level * (1 << 63)))
		switch {
		case f.Tag == tagFloat && f.Bits == 64:
			bits = math.Float64bits(level)
		case f.Tag == tagFloat:
			bits = uint64(math.Float32bits(float32(level))) << 32
		case f.Bits == 8:
			bits ^= 1 << 63
		}
		file = append(file, binary.LittleEndian.AppendUint64(nil, bits)[8-f.Bits/8:]...)
	}
	return file
}

// misfit returns the largest difference from a tone of the given level, away from the ends.
func misfit(t *testing.T, file []byte, hertz, level float64) (worst float64) {
	t.Helper()
	audio, err := Decode(file, time.Minute)
	if err != nil || len(audio) != 2*rate {
		t.Fatalf("%d bytes, %v", len(audio), err)
	}
	for i := 100; i < rate-100; i++ {
		sample := float64(int16(binary.LittleEndian.Uint16(audio[2*i:]))) / (1 << 15)
		worst = max(worst, math.Abs(sample-level*math.Sin(2*math.Pi*hertz*float64(i)/rate)))
	}
	return worst
}

func TestEveryFormatGivesTheSameTone(t *testing.T) {
	for _, f := range []format{
		{Tag: tagPCM, Channels: 1, Rate: 8000, Bits: 16}, {Tag: tagPCM, Channels: 1, Rate: 11025, Bits: 8},
		{Tag: tagPCM, Channels: 2, Rate: 44100, Bits: 16}, {Tag: tagPCM, Channels: 2, Rate: 48000, Bits: 24},
		{Tag: tagFloat, Channels: 1, Rate: 96000, Bits: 32}, {Tag: tagFloat, Channels: 2, Rate: 44100, Bits: 64},
		{Tag: tagPCM, Channels: 1, Rate: 16000, Bits: 64},
	} {
		if worst := misfit(t, tone(f, 1000), 1000, 0.5); worst > 0.015 {
			t.Errorf("%+v is off by %.3f", f, worst)
		}
	}
}

func TestTrebleDoesNotFoldBack(t *testing.T) {
	if worst := misfit(t, tone(format{Tag: tagPCM, Channels: 1, Rate: 44100, Bits: 16}, 5000), 0, 0); worst > 0.005 {
		t.Errorf("5 kHz comes through at %.3f", worst)
	}
}

func TestRefusals(t *testing.T) {
	for want, file := range map[string][]byte{
		"not a WAV":     []byte("ID3"),
		"not supported": tone(format{Tag: 2, Channels: 1, Rate: 8000, Bits: 8}, 1),
		"0 channels":    tone(format{Tag: tagPCM, Rate: 8000, Bits: 8}, 1),
		"it lasts 1s":   tone(format{Tag: tagPCM, Channels: 1, Rate: 8000, Bits: 8}, 1),
	} {
		if _, err := Decode(file, time.Second/2); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("want %q, got %v", want, err)
		}
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(tone(format{Tag: tagPCM, Channels: 1, Rate: 11025, Bits: 8}, 440)[:400])
	f.Fuzz(func(t *testing.T, file []byte) {
		if audio, _ := Decode(file, time.Second); len(audio) > 2*rate {
			t.Errorf("%d bytes pass the limit", len(audio))
		}
	})
}
