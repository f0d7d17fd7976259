package stream

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"stayline/internal/media/packet"
)

// jitterBuffer behaves as that of baresip 1.0.
type jitterBuffer struct {
	last    packet.RTP
	packets int
}

func (j *jitterBuffer) takes(p packet.RTP) bool {
	emptied := j.last == nil || j.packets > 5 && p.SSRC() != j.last.SSRC()
	if !emptied && int16(p.Sequence()-j.last.Sequence()) <= 0 {
		return false
	}
	j.last, j.packets = p, j.packets+1
	return true
}

func TestAPlainEndTakesEverySourceHoweverShortTheLastWas(t *testing.T) {
	for seed := range uint64(1000) {
		random, opening, phone := rand.New(rand.NewPCG(seed, 0)), Opening{}, jitterBuffer{}
		for range 5 {
			from := speaker{ssrc: random.Uint32(), sequence: uint16(random.Uint32())}
			for range 1 + random.IntN(8) {
				said := from.next()
				sent := opening.RTP(nil, bytes.Clone(said))
				if !phone.takes(sent) || phone.packets > OpeningPackets && !bytes.Equal(sent, said) {
					t.Fatalf("seed %d: %x went as %x, after %x", seed, said, sent, phone.last)
				}
			}
		}
	}
}

func TestAnOpeningLeavesLatePacketsAndDigitsAlone(t *testing.T) {
	opening, voice, keypad := Opening{}, speaker{ssrc: 7, sequence: 100}, speaker{ssrc: 8}
	late := voice.next()
	for _, said := range []packet.RTP{voice.next(), late, append(keypad.next(), 1, 0, 0, 160)} {
		if sent := opening.RTP(nil, bytes.Clone(said)); !bytes.Equal(sent, said) {
			t.Errorf("%x went as %x", said, sent)
		}
	}
}
