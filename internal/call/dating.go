package call

import (
	"cmp"
	"time"

	"stayline/internal/call/leg"
	"stayline/internal/call/wiretime"
	"stayline/internal/sip/txn"
)

// departures are the times that the last step has put into the record for what it did. That happened only when its messages
// left, after its save.
type departures struct {
	steppedAt time.Time
	setters   []func(time.Time)
}

// date puts a time into the record. For a departure, the next step calls set again with a later one.
func (s *step) date(t wiretime.Time, set func(at time.Time)) {
	if set(t.Earliest()); t.Unsent() {
		s.departures = departures{s.Now, append(s.departures.setters, set)}
	}
}

// cause returns the arrival of the step's message, or else its own departure.
func (s *step) cause() wiretime.Time { return cmp.Or(s.Arrived, s.Departure()) }

// settleDepartures begins a step. An outage in which the save waited had already parted those who were talking.
func (s *step) settleDepartures(event Event) {
	for _, r := range s.Recorders {
		r.sent(s)
	}
	last, left := s.departures, s.env.SentAt
	if outage, resumed := event.(Resumed); resumed {
		left = txn.Earliest(left, outage.Since)
	}
	if s.departures = (departures{}); s.Recorded || !left.After(last.steppedAt) {
		return
	}
	for _, set := range last.setters {
		set(left)
		s.NoteIf(left.Sub(last.steppedAt) > txn.T1, leg.Learnt)
	}
}
