package script

import (
	"testing"
	"time"

	"stayline/internal/media"
)

func TestTheNextHolderGoesOnWhereAMessageThatIsAheadOfItsTimeEnds(t *testing.T) {
	began := time.Unix(100, 0)
	for spoke, want := range map[time.Duration]time.Duration{8 * time.Second: 0, 10100 * time.Millisecond: 0, 13500 * time.Millisecond: 3500 * time.Millisecond} {
		s := Script{Recording: recording{Tap: media.Tap{File: "f", From: media.InstantOf(began)}}}
		s.Report(&media.Report{Taped: &media.Taped{File: "f", Spoke: spoke}}, false, began.Add(10*time.Second))
		if moved := media.InstantOf(began).Sub(s.Recording.Tap.From); moved != want || s.effects.Save != (want > 0) {
			t.Errorf("with %v of speech in 10 s the tap has moved by %v, and its save is %v", spoke, moved, s.effects.Save)
		}
	}
}
