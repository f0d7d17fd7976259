package call

import (
	"slices"
	"time"

	"stayline/internal/sip/txn"
)

// A call is billed from the copy of its 200 that reached the caller. Which one that was is not known, so it is taken
// to be the last that left before the caller showed that it had one. A caller who never shows that is billed nothing.

// dateAnswer follows the caller's 200 to when it left, which may be long after its step.
func (s *step) dateAnswer() {
	if l := s.unsure(); s.answering && l != nil && s.SentAt.After(l.AnsweredAt) {
		s.redateAnswer(l, s.SentAt)
		l.Alive = latest(l.Alive, s.SentAt) // From which the wait for its ACK counts.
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

// doubtAnswer allows for the copies that earlier owners sent: the last until it stopped, and any that saved nothing until now.
func (s *step) doubtAnswer(stopped time.Time, unsavedOwners bool) {
	if unsavedOwners {
		stopped = s.Now
	}
	if l := s.unsure(); l != nil && stopped.Sub(l.AnsweredAt) > txn.T1 {
		s.redateAnswer(l, stopped)
	}
}

func (c *call) unsure() *leg { return c.findLeg(func(l *leg) bool { return l.Unsure }) }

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
