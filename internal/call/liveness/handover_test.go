package liveness

import (
	"testing"
	"time"

	"stayline/internal/media"
)

// The end's address is left at 10 s, released at 10.3 s and held again at 10.4 s. Its BYE waits for the connection until 12 s.
func TestTheTwoHoldersOfAPlannedMoveWitnessAStopTogether(t *testing.T) {
	for name, c := range map[string]struct {
		last, reported float64 // Of the last holder's last report.
		heirSince      float64
		before         func(*story)
		doubted        bool
	}{
		"before the release":      {last: 9.5, reported: 10.3, heirSince: 10.4},
		"at the release":          {last: 10.2, reported: 10.3, heirSince: 10.4},
		"in the overlap":          {last: 10.5, reported: 10.5, heirSince: 10.4},
		"the last holder is lost": {last: 9, reported: 9, heirSince: 10.4, doubted: true},
		"the heir was deaf":       {last: 10.2, reported: 10.3, heirSince: 11.9, doubted: true},
		"an end that pauses":      {last: 10.2, reported: 10.3, heirSince: 10.4, before: func(s *story) { s.audio(3, 3.5); s.audio(5, 5) }, doubted: true},
	} {
		s := &story{Watch: new(NewWatch(start))}
		s.CalleeAnswered(start)
		s.ExpectAudio(true, start)
		if c.before != nil {
			c.before(s)
		}
		s.audio(6, 6)
		move := Outage{at(10), at(10.4)}
		s.MoveAnchor(move)
		s.Report(media.Report{At: at(c.reported), Heard: true, Quiet: at(c.reported).Sub(at(c.last)), Began: at(c.reported).Sub(start), Listened: time.Minute})
		s.byeOnConnection(12, move)
		s.Report(media.Report{At: at(12.1), Listened: at(12.1).Sub(at(c.heirSince))})
		if until := s.billedUntil(); s.Bill().Doubt() > 0 != c.doubted || !c.doubted && until.Sub(at(c.last)).Abs() > datingError {
			t.Errorf("%s: it is billed %v with a doubt of %v", name, s.Bill().Length(), s.Bill().Doubt())
		}
	}
}

func TestASilentEndsByeThatAPlannedMoveHeldUpBrieflyLeavesNoDoubt(t *testing.T) {
	for name, c := range map[string]struct {
		bye            float64
		planned, exact bool
	}{"brief": {11.5, true, true}, "long": {12.5, true, false}, "a fault, whose date is a guess": {11.5, false, false}} {
		s := &story{Watch: new(NewWatch(start))}
		s.CalleeAnswered(start)
		move := Outage{at(10), at(10.5)}
		if c.planned {
			s.MoveConnection(move.From)
		}
		s.byeOnConnection(c.bye, move)
		until := s.billedUntil()
		if doubt := s.Bill().Doubt(); doubt == 0 != c.exact || c.exact && (until.Sub(move.From) > presumedFreely || at(c.bye).Sub(until) > Precision) {
			t.Errorf("%s: it is billed %v with a doubt of %v", name, s.Bill().Length(), doubt)
		}
	}
}
