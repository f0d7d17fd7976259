package call

import "time"

// The caller's 200 may be lost or held back, and no server can know which copy arrived. So a call is billed from just
// before the caller first showed that it had one: by its ACK, a request or audio. One that never does is billed nothing.

// answerTrip is the longest round trip that leaves a call's answer as it was given.
const answerTrip = 250 * time.Millisecond

// answerArrived notes that the leg, if it is a caller's, had its 200 by the given time. Evidence of an earlier time
// may follow.
func (s *step) answerArrived(l *leg, by time.Time) {
	first := l.Unsure
	if first {
		l.answerGiven = l.AnsweredAt
	}
	at := latest(l.answerGiven, by.Add(-answerTrip)).UTC()
	if !s.Recorded && (first || !l.answerGiven.IsZero() && at.Before(l.AnsweredAt)) {
		l.Unsure, l.AnsweredAt, s.Record.AnsweredAt, s.out.SaveSoon = false, at, &at, true
	}
}
