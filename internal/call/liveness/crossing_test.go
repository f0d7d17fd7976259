package liveness

import (
	"testing"

	"stayline/internal/call/wiretime"
)

func TestEndThatAcceptsOurByeAfterAnOutageMayHaveLeftInThat(t *testing.T) {
	for name, c := range map[string]struct {
		back, until float64
		bye         bool
		stranger    Echo // What it makes of a BYE for a dialog that it never had.
	}{
		"its own BYE follows":        {25, 12, true, Unknown},
		"none follows":               {25, 25, false, Unknown},
		"it accepts any BYE":         {25, 12, false, Accepted},
		"its own would have run out": {55, 12, false, Unknown},
	} {
		s, ways := &story{Watch: new(NewWatch(start))}, Ways{End: true, Direct: true}
		s.CalleeAnswered(start)
		s.ExpectAudio(true, start)
		s.outage(10, c.back)
		s.audio(12, c.back)
		s.clear(c.back)
		s.AskedLightly(1, ByOptions, at(c.back))
		s.Probed(1, Declined, false, wiretime.Arrival(at(c.back)))
		s.Tested(ByBye, c.stranger)
		s.Cleared()
		if s.Inquire(at(c.back), ways); c.bye {
			s.hungUp(Arrival{At: at(c.back + 3), Late: true})
		}
		for now := at(c.back + 3); s.Leaving() && !s.Inquire(now, ways).Settled; {
			now = s.Deadline()
		}
		if end := s.Bill().End; !end.At.Equal(at(c.until)) || !c.bye && end.Latest.Before(at(c.back)) {
			t.Errorf("%s: it is billed until %v, and may have stayed until %v", name, end.At.Sub(start), end.Latest.Sub(start))
		}
	}
}
