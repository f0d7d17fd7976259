package tape

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"testing/synctest"

	"stayline/internal/media"
	"stayline/internal/media/packet"
)

func codeOf(frame int) byte { return byte(1 + frame%100) }

// framesIn returns the caller's sample in the middle of each frame.
func framesIn(audio []byte) (codes []byte) {
	for at := frameSize; at < len(audio); at += media.Channels * frameSize {
		codes = append(codes, audio[at])
	}
	return codes
}

func TestARecordingKeepsABacklogWhereItWasSaid(t *testing.T) {
	for seed := range uint64(100) {
		synctest.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			from, stall, pace := 5+random.IntN(25), 30+random.IntN(80), 2+random.IntN(4)*random.IntN(4)
			var waiting []packet.RTP
			var said []byte
			made, audio := converse(t, func(frame int, near *sender, send func(packet.RTP)) {
				near.code = codeOf(frame)
				waiting, said = append(waiting, near.next(frame, media.TypePCMU, frameSize)), append(said, near.code)
				for i := 0; i < pace && len(waiting) > 0 && (frame < from || frame >= from+stall); i, waiting = i+1, waiting[1:] {
					send(waiting[0])
				}
			})
			if !bytes.Equal(framesIn(audio), said) || len(made.Gaps) > 0 {
				t.Errorf("seed %d: after a stall of %d frames at %d times their pace, the gaps are %v", seed, stall, pace, made.Gaps)
			}
		})
	}
}

func TestSpeechAfterAPauseOfItsSendersClockKeepsUpWithTheOtherParty(t *testing.T) {
	for _, bunched := range []int{0, 10} {
		synctest.Test(t, func(t *testing.T) {
			var waiting []packet.RTP
			_, audio := converse(t, func(frame int, near *sender, send func(packet.RTP)) {
				if near.code = codeOf(frame); frame < 20 {
					send(near.next(frame, media.TypePCMU, frameSize))
				} else if frame >= 120 {
					waiting = append(waiting, near.next(frame-100, media.TypePCMU, frameSize))
				}
				for ; frame >= 120+bunched && len(waiting) > 0; waiting = waiting[1:] {
					send(waiting[0])
				}
			})
			for frame, code := range framesIn(audio) {
				if frame >= 120 && code != codeOf(frame) {
					t.Fatalf("frame %d has %d", frame, code)
				}
			}
		})
	}
}
