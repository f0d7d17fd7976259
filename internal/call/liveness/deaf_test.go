package liveness

import (
	"testing"
	"time"

	"stayline/internal/media"
)

func TestAnHeirKnowsThatAStopHadNoWitness(t *testing.T) {
	for listened, doubted := range map[time.Duration]bool{0: true, 4 * time.Second: false} {
		s := &story{Watch: new(NewWatch(start))}
		s.CalleeAnswered(start)
		s.ExpectAudio(true, start)
		s.Report(media.Report{At: at(4), Heard: true, Quiet: time.Second, Began: 4 * time.Second, Listened: listened})
		s.inherit()
		s.outage(5, 6)
		s.clear(12)
		if until := s.billedUntil(); !until.Equal(at(3)) || s.Bill().Doubt() >= 9*time.Second != doubted {
			t.Errorf("its anchor had listened for %v, and it is billed %v with a doubt of %v", listened, s.Bill().Length(), s.Bill().Doubt())
		}
	}
}
