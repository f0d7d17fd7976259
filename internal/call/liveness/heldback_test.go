package liveness

import "testing"

// After an outage a peer's TCP may back off for many seconds, and then send all that it has held back at once.
func TestByeJustBehindALateAnswerIsNotDatedByItsArrival(t *testing.T) {
	for name, c := range map[string]struct{ answered, again, bye, until float64 }{
		"both were held back":                {31, 31, 31.1, 21},
		"the BYE came well after the answer": {29, 31, 31.1, 31.1},
		"only a copy of the answer was late": {21.1, 31, 31.1, 31.1},
	} {
		s := heldThroughOutage(21)
		s.ask(21)
		for _, when := range []float64{c.answered, c.again} {
			s.Replied(s.seq, false)
			s.ReplyCame(s.seq, Arrival{At: at(when), Stream: true, InOrder: true})
			s.Responded(s.seq)
		}
		s.Leave(at(c.bye))
		s.hungUp(Arrival{At: at(c.bye), Stream: true, InOrder: true})
		if until := s.billedUntil(); !until.Equal(at(c.until)) || !s.Bill().End.Latest.Equal(at(c.bye)) {
			t.Errorf("%s: it is billed until %v, and had left by %v", name, until.Sub(start), s.Bill().End.Latest.Sub(start))
		}
	}
}
