package call

import (
	"slices"
	"time"
)

// A call is billed from the copy of its 200 that reached the caller. Which one that was is not known, so it is taken
// to be the last that left before the caller showed that it had one. A caller who never shows that is billed nothing.

// dateAnswer follows the caller's 200 to when it left, which may be long after its step.
func (s *step) dateAnswer() {
	l := s.findLeg(func(l *leg) bool { return l.Unsure })
	if s.answering && l != nil && s.SentAt.After(l.AnsweredAt) {
		s.redateAnswer(l, s.SentAt)
	}
	s.answering = false
}

// noteAnswer notes that the leg is being sent a 200.
func (s *step) noteAnswer(l *leg) {
	const maxRepeats = 64
	if l.Unsure && !s.answering {
		l.answerRepeats = append(l.answerRepeats[max(0, len(l.answerRepeats)-maxRepeats+1):], s.Now)
	}
}

// answerArrived notes that the leg, if it is a caller's, had its 200 by the given time.
func (s *step) answerArrived(l *leg, by time.Time) {
	if !l.Unsure || s.Recorded || by.Before(l.AnsweredAt) {
		return
	}
	for _, repeated := range slices.Backward(l.answerRepeats) {
		if repeated.Before(by) {
			s.redateAnswer(l, repeated)
			break
		}
	}
	l.Unsure, l.answerRepeats, s.out.SaveSoon = false, nil, true
}

func (s *step) redateAnswer(l *leg, at time.Time) {
	at = at.UTC()
	l.AnsweredAt, s.Record.AnsweredAt, s.out.SaveSoon = at, &at, true
}
