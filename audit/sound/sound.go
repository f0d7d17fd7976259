// Package sound makes and recognises the audio of the audit's parties: marks, which survive a relay or a recording, and tones, which survive a mixer.
package sound

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"math"
	"math/cmplx"
	"slices"

	"github.com/zaf/g711"

	"stayline/audit/history"
)

// Samples in a second, and in a packet of 20 ms.
const (
	Rate  = 8000
	Frame = 160
)

// Mark is what a packet says of itself.
type Mark struct {
	Speaker history.LegID
	Count   uint32 // the packets that it sent before
	Sent    history.Time
}

// A mark is written in hexadecimal between two words. Raw bytes would not survive decoding, since µ-law has two zeros.
const (
	opening, closing = "MARK", "KRAM"
	markDigits       = 32
)

// Payload is 20 ms of PCMU that begin with the mark.
func (m Mark) Payload() []byte {
	raw, _ := binary.Append(nil, binary.BigEndian, m) // its size is fixed
	payload := make([]byte, Frame)
	copy(payload, opening+hex.EncodeToString(raw)+closing)
	return payload
}

// ReadMark returns the mark with which some PCMU begins.
func ReadMark(pcmu []byte) (m Mark, found bool) {
	rest, opened := bytes.CutPrefix(pcmu, []byte(opening))
	if !opened || len(rest) < markDigits || !bytes.HasPrefix(rest[markDigits:], []byte(closing)) {
		return m, false
	}
	raw, err := hex.AppendDecode(nil, rest[:markDigits])
	if err == nil {
		_, err = binary.Decode(raw, binary.BigEndian, &m)
	}
	return m, err == nil
}

// InTheClear reports whether a packet shows a mark.
func InTheClear(packet []byte) bool { return bytes.Contains(packet, []byte(opening)) }

// A tone has a whole number of cycles in a frame, so that the others add nothing to its measure wherever a frame is cut.
const (
	fewestCycles = 6
	loudness     = 4000
)

// circle is one cycle in a frame.
var circle = func() (points [Frame]complex128) {
	for i := range points {
		points[i] = cmplx.Rect(1, 2*math.Pi*float64(i)/Frame)
	}
	return points
}()

func wave(tone history.Tone, sample int) complex128 {
	return circle[(fewestCycles+int(tone))*sample%Frame]
}

// Hum is 20 ms of a tone, in PCMU.
func Hum(tone history.Tone) []byte {
	payload := make([]byte, Frame)
	for i := range payload {
		payload[i] = g711.EncodeUlawFrame(int16(loudness * imag(wave(tone, i))))
	}
	return payload
}

// Tones returns those in 20 ms of PCMU, or none if it has much else in it, as speech and music do.
func Tones(pcmu []byte) (tones history.Tones) {
	var samples [Frame]float64
	var power, explained float64
	for i, b := range pcmu[:min(len(pcmu), Frame)] {
		samples[i] = float64(g711.DecodeUlawFrame(b))
		power += samples[i] * samples[i] / Frame
	}
	for tone := history.Tone(1); tone <= history.LastTone && power > loudness; tone++ {
		var sum complex128
		for i, sample := range samples {
			sum += complex(sample, 0) * wave(tone, i)
		}
		if amplitude := cmplx.Abs(sum) * 2 / Frame; math.Abs(amplitude-loudness) < loudness/10 {
			tones, explained = tones.With(tone), explained+amplitude*amplitude/2
		}
	}
	if explained < 0.995*power {
		return 0
	}
	return tones
}

// WAV is a file of 16-bit PCM that has a tone for so many frames.
func WAV(tone history.Tone, frames int) []byte {
	return wav(1, bytes.Repeat(Hum(tone), frames))
}

func wav(channels uint32, pcmu []byte) []byte {
	const pcm, bits = 1, 16
	chunk := func(name string, body []byte) []byte {
		return append(binary.LittleEndian.AppendUint32([]byte(name), uint32(len(body))), body...)
	}
	format, _ := binary.Append(nil, binary.LittleEndian, []uint32{channels<<16 | pcm, Rate, 2 * channels * Rate, bits<<16 | 2*channels}) // its size is fixed
	return chunk("RIFF", slices.Concat([]byte("WAVE"), chunk("fmt ", format), chunk("data", g711.DecodeUlaw(pcmu))))
}

// Passages finds the runs of marks in a WAV file of 16-bit PCM.
func Passages(file []byte) (passages []history.Passage, err error) {
	chunks := map[string][]byte{}
	for rest := file[min(12, len(file)):]; len(rest) >= 8; {
		end := 8 + int(binary.LittleEndian.Uint32(rest[4:]))
		if end > len(rest) {
			return nil, errors.New("the WAV file is cut short")
		}
		chunks[string(rest[:4])], rest = rest[8:end], rest[min(end+end%2, len(rest)):]
	}
	if len(chunks["fmt "]) < 16 || chunks["data"] == nil {
		return nil, errors.New("it is no WAV file")
	}
	all, channels := g711.EncodeUlaw(chunks["data"]), int(chunks["fmt "][2])
	for channel := range channels {
		var pcmu []byte
		for i := channel; i < len(all); i += channels {
			pcmu = append(pcmu, all[i])
		}
		passages = append(passages, passagesOf(channel, pcmu)...)
	}
	return passages, nil
}

func passagesOf(channel int, pcmu []byte) (passages []history.Passage) {
	var last Mark
	for i := range pcmu {
		m, found := ReadMark(pcmu[i:])
		if !found {
			continue
		}
		if m.Speaker != last.Speaker || m.Count != last.Count+1 {
			passages = append(passages, history.Passage{Span: history.Span{From: m.Sent}, InFile: history.Span{From: history.Time(i) / Rate}, Channel: channel, Speaker: m.Speaker, Count: m.Count})
		}
		p := &passages[len(passages)-1]
		p.To, p.InFile.To, p.Packets, last = m.Sent, history.Time(i+Frame)/Rate, p.Packets+1, m
	}
	return passages
}
