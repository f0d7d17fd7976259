package music

import (
	"bytes"
	"math"
	"slices"
	"testing"

	"github.com/pion/rtcp"
	"github.com/zaf/g711"

	"stayline/internal/media"
)

// The decoders follow G.711's tables 1 and 2, scaled to 16 bits.
func fromMuLaw(code byte) int {
	code = ^code
	magnitude := (int(code&0xf)<<3+0x84)<<(code>>4&7) - 0x84
	return magnitude * (1 - 2*int(code>>7))
}

func fromALaw(code byte) int {
	code ^= 0x55
	magnitude := int(code&0xf)<<4 + 8
	if segment := code >> 4 & 7; segment > 0 {
		magnitude = (magnitude + 0x100) << (segment - 1)
	}
	return magnitude * (2*int(code>>7) - 1)
}

func TestEverySampleIsCodedWithinItsStep(t *testing.T) {
	for sample := math.MinInt16; sample <= math.MaxInt16; sample++ {
		allowed := math.Abs(float64(sample))/32 + 9
		for law, got := range map[string]int{"mu": fromMuLaw(g711.EncodeUlawFrame(int16(sample))), "A": fromALaw(g711.EncodeAlawFrame(int16(sample)))} {
			if math.Abs(float64(got-sample)) > allowed {
				t.Fatalf("%s-law turns %d into %d", law, sample, got)
			}
		}
	}
	if g711.EncodeUlawFrame(0) != 0xff || g711.EncodeAlawFrame(0) != 0xd5 {
		t.Errorf("silence is %#x and %#x", g711.EncodeUlawFrame(0), g711.EncodeAlawFrame(0))
	}
}

func TestStreamGoesOnAcrossHolds(t *testing.T) {
	p := NewPlayer()
	p.Cue([]int16{0, 8000, -8000})
	first := p.Next(nil, 10, media.TypePCMA)
	if want := bytes.Repeat([]byte{g711.EncodeAlawFrame(0), g711.EncodeAlawFrame(8000), g711.EncodeAlawFrame(-8000)}, 54)[:160]; !bytes.Equal(first[12:], want) || first[1] != 0x80|media.TypePCMA {
		t.Errorf("the first packet is %x", first)
	}
	p.Cue(nil)
	later := p.Next(nil, 500, media.TypePCMU)
	if later.SSRC() != first.SSRC() || later.Sequence() != first.Sequence()+1 || later.Timestamp() != first.Timestamp()+490*160 {
		t.Errorf("after %x came %x", first[:12], later[:12])
	}
	if p.Next(nil, 501, 9) != nil {
		t.Error("made G.711 under another payload type")
	}
}

func TestBuiltInIsAudibleAndSmooth(t *testing.T) {
	samples := BuiltIn()
	for second := range slices.Chunk(samples, rate) {
		if peak := slices.Max(second); peak < 2000 || peak > 10000 {
			t.Errorf("a second peaks at %d", peak)
		}
	}
	for i, sample := range samples {
		if jump := int(sample) - int(samples[(i+1)%len(samples)]); max(jump, -jump) > 6000 {
			t.Fatalf("a click of %d at sample %d", jump, i)
		}
	}
}

func TestAKeepAliveIsAValidReportEveryFiveSecondsOfAHold(t *testing.T) {
	p := NewPlayer()
	var frames []int64
	for _, began := range []int64{10, 5000} {
		p.Cue(nil)
		for frame := began; frame < began+600; frame++ {
			if data := p.KeepAlive(nil, frame); data != nil {
				if err := new(rtcp.CompoundPacket).Unmarshal(data); err != nil {
					t.Errorf("%x: %v", data, err)
				}
				frames = append(frames, frame)
			}
		}
	}
	if !slices.Equal(frames, []int64{260, 510, 5250, 5500}) {
		t.Errorf("they came at the frames %v", frames)
	}
}

// An anchor gets its order a moment before its player is cued, and a frame may fall in between.
func TestAPlayerThatIsNotYetCuedPlaysNothing(t *testing.T) {
	if p := NewPlayer().Next(make([]byte, 200), 1, media.TypePCMU); p != nil {
		t.Errorf("it played %d bytes", len(p))
	}
}
