package tape

import (
	"bytes"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"stayline/internal/media"
	"stayline/internal/media/packet"
)

func TestSpeechThatLiesAheadOfItsTimeIsKeptOrListed(t *testing.T) {
	for _, kind := range []string{"pauses", "suppresses silence", "talks on", "starts anew"} {
		synctest.Test(t, func(t *testing.T) {
			var late []packet.RTP
			spoken := 0
			made, audio := converse(t, func(frame int, near *sender, said func(packet.RTP)) {
				quiet := (frame+10)%50 >= 30 && (kind == "pauses" || kind == "suppresses silence")
				if near.code = media.Quiet; !quiet {
					near.code, spoken = 0x20, spoken+frameSize
				}
				if kind == "starts anew" && frame >= 150 && frame < 180 { // So that it does at the start of a turn.
					near.ssrc += 2
				}
				if !quiet || kind == "pauses" {
					late = append(late, near.next(frame, media.TypePCMU, frameSize))
				}
				// The first comes 600 ms late, and the rest at twice their pace until they are on time.
				for i := 0; i < 2 && frame >= 30 && len(late) > 0; i, late = i+1, late[1:] {
					said(late[0])
				}
			})
			lacks, listed := int64(spoken-bytes.Count(audio, []byte{0x20}))/8, int64(0)
			for _, gap := range made.Gaps {
				if gap.FromMS > 0 {
					listed += gap.UntilMS - gap.FromMS
				}
			}
			if lacks-listed >= 100 || spoken < 250*frameSize && listed > 0 {
				t.Errorf("a caller who %s lacks %d ms, and the gaps are %v", kind, lacks, made.Shown().Gaps)
			}
		})
	}
}

func TestSpeechThatIsLostOneWayAfterComfortNoiseIsListed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		made, _ := converse(t, func(frame int, near *sender, said func(packet.RTP)) {
			switch {
			case frame == 10:
				said(near.next(frame, typeComfortNoise, 1))
			case frame < 10 || frame >= 200:
				said(near.next(frame, media.TypePCMU, frameSize))
			case frame >= 100:
				near.next(frame, media.TypePCMU, frameSize)
			}
		})
		if gaps := fmt.Sprint(made.Shown().Gaps); gaps != "[{2000 2000 lost caller}]" {
			t.Errorf("the gaps are %s", gaps)
		}
	})
}

func TestAPromptHidesNeitherSpeechNorItsLoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far, prompt := &sender{ssrc: 1, code: media.Quiet}, &sender{ssrc: 2, code: 0x20}, &sender{ssrc: 3, code: 0x30}
		made, audio := recordFrames(t, func(frame int, c *Conversation) {
			if c.Said(near.next(frame, media.TypePCMU, frameSize)); frame < 150 {
				c.Played(prompt.next(frame, media.TypePCMU, frameSize))
			}
			for sent := frame - 1; sent <= frame && frame%2 == 1; sent++ { // So that turns overlap.
				if p := far.next(sent, media.TypePCMU, frameSize); sent < 100 || sent >= 120 {
					c.Heard(p)
				}
			}
		})
		frames := func(code byte) int { return (bytes.Count(audio, []byte{code})/frameSize + 2) / 5 * 5 } // Rounded.
		if got := fmt.Sprint(frames(sum(0x20, 0x30)), frames(0x20), frames(0x30), made.Shown().Gaps); got != "130 100 20 [{2000 400 lost callee}]" {
			t.Errorf("the frames of both, of the callee and of the prompt, and the gaps: %s", got)
		}
	})
}

func TestAFinalSilenceIsListedUnlessItsSenderGoesOnReporting(t *testing.T) {
	for lastReport, want := range map[int]string{250: "[]", 50: "[{3020 11980 lost caller}]"} {
		synctest.Test(t, func(t *testing.T) {
			near, far := &sender{ssrc: 1, code: 0x20}, &sender{ssrc: 2, code: 0x30}
			made, _ := recordFrames(t, func(step int, c *Conversation) {
				for frame := 3 * step; frame < 3*step+3; frame++ {
					if frame%3 > 0 {
						time.Sleep(packetTime)
					}
					switch c.Heard(far.next(frame, media.TypePCMU, frameSize)); {
					case frame < 10:
						c.Said(near.next(frame, media.TypePCMU, frameSize))
					case frame == 10:
						c.Said(near.next(frame, typeComfortNoise, 1))
					case frame%150 == 0 && step <= lastReport:
						c.Reported(true)
					}
				}
			})
			if gaps := fmt.Sprint(made.Shown().Gaps); gaps != want {
				t.Errorf("with reports until step %d the gaps are %s", lastReport, gaps)
			}
		})
	}
}

func TestAFinalSilenceAfterComfortNoiseAloneIsInDoubt(t *testing.T) {
	for speaksAgain, want := range map[int]string{240: "[]", 250: "[{220 4780 doubt caller}]"} {
		synctest.Test(t, func(t *testing.T) {
			made, _ := converse(t, func(frame int, near *sender, said func(packet.RTP)) {
				if frame == 10 {
					said(near.next(frame, typeComfortNoise, 1))
				} else if frame < 10 || frame >= speaksAgain {
					said(near.next(frame, media.TypePCMU, frameSize))
				}
			})
			if shown := made.Shown(); fmt.Sprint(shown.Gaps) != want || shown.LostMS > 0 {
				t.Errorf("the gaps are %v", shown.Gaps)
			}
		})
	}
}

func TestARecordingThatBeginsInASilenceListsOnlyWhatWasLost(t *testing.T) {
	for lost, want := range map[uint16]string{0: "[]", 50: "[{0 2000 lost caller}]"} {
		synctest.Test(t, func(t *testing.T) {
			near, far := &sender{ssrc: 1, sequence: 7 + lost, code: 0x20}, &sender{ssrc: 2, code: 0x30}
			made, _ := recordFrames(t, func(frame int, c *Conversation) {
				if frame == 0 {
					c.Follows(true, near.ssrc, 7)
				}
				if c.Heard(far.next(frame, media.TypePCMU, frameSize)); frame >= 100 {
					c.Said(near.next(frame, media.TypePCMU, frameSize))
				}
			})
			if gaps := fmt.Sprint(made.Shown().Gaps); gaps != want {
				t.Errorf("after %d lost packets the gaps are %s", lost, gaps)
			}
		})
	}
}
