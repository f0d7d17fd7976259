package tape

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"stayline/internal/media"
	"stayline/internal/media/packet"
)

// talkThroughStall says 10 s with a pause, over a link that holds the packets between two frames. It returns what was said.
func (s *session) talkThroughStall(from, until int) (said []byte) {
	var held []packet.RTP
	sequence := uint16(65500)
	for frame := range 500 {
		time.Sleep(packetTime)
		if frame >= 120 && frame < 140 {
			said = append(said, bytes.Repeat([]byte{media.Quiet}, frameSize)...)
		} else {
			sequence, said = sequence+1, append(said, speech(frame)...)
			held = append(held, append(packet.NewRTP(nil, 0, false, sequence, uint32(frame*frameSize), 1), speech(frame)...))
		}
		for sent := 0; sent < 8 && len(held) > 0 && (frame < from || frame >= until); sent++ {
			s.Hear(held[0], media.PCMU)
			held = held[1:]
		}
	}
	return said
}

func TestAMessageKeepsWhatAStalledLinkDeliversLate(t *testing.T) {
	for _, frames := range []int{30, 65, 130, 300} {
		synctest.Test(t, func(t *testing.T) {
			s := record(t)
			said := s.talkThroughStall(100, 100+frames)
			if taped := s.finished(); !bytes.Equal(s.file(t), said) || taped.Lost != 0 {
				t.Errorf("a stall of %d frames changed the message; %+v", frames, taped)
			}
		})
	}
}

func TestAMessageThatBeginsInAStallOwnsToWhatItHasNoRoomFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		spoken := func(audio []byte) time.Duration {
			return time.Duration(len(audio)-bytes.Count(audio, []byte{media.Quiet})) * sampleTime
		}
		s := record(t)
		placedAtOnce := record(t) // As when a long pause hides the rest of the backlog.
		placedAtOnce.opening.over = true
		for _, s := range []*session{s, placedAtOnce} {
			said, taped := s.talkThroughStall(0, 200), s.finished()
			if lacks := spoken(said) - spoken(s.file(t)); (lacks - taped.Lost).Abs() > packetTime {
				t.Errorf("it lacks %v; %+v", lacks, taped)
			}
		}
	})
}

func TestABacklogFromBeforeTheToneCostsAMessageNothing(t *testing.T) {
	for _, before := range []int{60, 175, 500} {
		for _, rate := range []int{2, 8, 16} {
			synctest.Test(t, func(t *testing.T) {
				s, sent := record(t), 0
				var said []byte
				for frame := before; frame < before+600; frame++ {
					time.Sleep(packetTime)
					said = append(said, speech(frame)...)
					for until := min(sent+rate, frame+1); frame > before+12 && sent < until; sent++ {
						s.Hear(append(packet.NewRTP(nil, 0, false, uint16(sent), uint32(sent*frameSize), 1), speech(sent)...), media.PCMU)
					}
				}
				if taped := s.finished(); !bytes.HasSuffix(s.file(t), said) || taped.Lost != 0 {
					t.Errorf("%d earlier frames at %d times their rate changed the message; %+v", before, rate, taped)
				}
			})
		}
	}
}

func TestAMessageKeepsABacklogHoweverItCatchesUp(t *testing.T) {
	for seed := range uint64(100) {
		synctest.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			// The link stalls before the tone, at it, or as the caller's stream begins anew.
			before, stall, renewed := random.IntN(2)*random.IntN(300), 5+random.IntN(300), random.IntN(2)*50
			rate, every := 1.05+random.Float64()*random.Float64()*8, 1+random.IntN(2)*random.IntN(20)
			if renewed > 0 {
				before = 0
			}
			s, sent, credit := record(t), 0, 0.0
			var said []byte
			for frame := 0; sent < before+700; frame++ {
				if time.Sleep(packetTime); frame >= renewed && frame < 700 {
					said = append(said, speech(before+frame)...)
				}
				if frame < renewed || frame >= renewed+stall {
					credit = min(credit+rate, float64(min(before+frame+1, before+700)-sent))
				}
				for ; credit >= 1 && (frame%every == 0 || frame < renewed); credit, sent = credit-1, sent+1 {
					s.Hear(append(packet.NewRTP(nil, 0, false, uint16(sent), uint32(sent*frameSize), uint32(min(1, (sent+1)/(renewed+1)))), speech(sent)...), media.PCMU)
				}
			}
			if taped := s.finished(); !bytes.HasSuffix(s.file(t), said[frameSize:]) || taped.Lost != 0 {
				t.Errorf("seed %d: a stall of %d frames that ends at %.2f times their rate changed the message; %+v", seed, before+stall, rate, taped)
			}
		})
	}
}
