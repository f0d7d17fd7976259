package call

import (
	"cmp"
	"slices"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/sip"
	"stayline/internal/sip/txn"
)

// An end may hang up unheard in a long outage, and what it sent before may be read long after. So it is missing
// from then on, until it answers a request made since or its audio is heard. A missing end is asked at once, and
// is billed only up to its last sign of life.

// longOutage is the shortest after which a BYE's arrival says less about its time than the outage's start.
const longOutage = 1500 * time.Millisecond

// outage is a time in which ends could reach nobody.
type outage struct{ from, to time.Time }

// endOutage notes an outage of the whole call that is over.
func (s *step) endOutage(o outage) {
	s.lostAt = o.from
	for _, l := range s.Legs {
		s.lostTouch(l, o)
	}
}

// lostTouch notes an outage of one end. Until then it was there, if we would have had its BYE.
func (s *step) lostTouch(l *leg, o outage) {
	if l.backAt = o.to; l.unconfirmed() {
		l.In.Excused += s.Now.Sub(o.from)
	} else if !l.missing() && !l.Unreached && !l.search.lost {
		l.Alive = latest(l.Alive, o.from)
	}
	// No wait for a turn is long, so a long one was another outage.
	long := max(o.to.Sub(o.from), s.Now.Sub(o.to)) > longOutage
	if l.State == up && long {
		l.Doubted, l.DoubtedSeq, s.out.SaveSoon = txn.Earliest(l.Doubted, o.to), l.Seq, true
	}
}

func (l *leg) missing() bool { return !l.Doubted.IsZero() }

// unproven reports whether the end may have left the call without our knowing when.
func (l *leg) unproven() bool { return l.missing() || l.unconfirmed() && !l.Alive.After(l.AnsweredAt) }

// dates reports whether a request's arrival says when the end sent it.
func (l *leg) dates(e Received) bool {
	switch {
	case l.Astray: // Earlier copies would have gone to the address that is gone.
		return false
	case l.missing(): // A datagram that came well before the outage's end was taken by a server that was running.
		return l.Flow.Transport == sip.UDP && !e.Late && l.Doubted.Sub(e.At) > longOutage
	case e.Late && l.Unreached && l.Flow.Transport != sip.UDP && !l.audioAt.After(l.backAt):
		return false // It has reconnected to repeat the request, and has sent no audio since the fault.
	case l.DoubtedSeq != 0 && l.stopped: // Only its audio had come back, so its connection may have been backing off.
		return false
	}
	return true
}

// found saves a missing end's return, of which an heir would not know.
func (s *step) found(l *leg) {
	if !l.missing() {
		return
	}
	if l.Ack.Answers && l.Ack.sentNear(l.Doubted) {
		s.sendAck(l, l.Ack.Seq) // The end has no audio without it, and by now repeats its 200 only every T2.
	}
	l.Doubted, s.out.SaveSoon = time.Time{}, s.out.SaveSoon || !s.Ended
}

func (s *step) settleDoubt(l *leg) {
	if l.missing() && l.State == up && !l.unconfirmed() && l.idle() {
		l.enqueue(sipgo.OPTIONS, txn.Content{})
	}
}

// lastTogether returns when a call that ends at the given time is last known to have had both its ends.
func (s *step) lastTogether(at time.Time) time.Time {
	for _, l := range s.Legs {
		if l.State == up && slices.Contains(s.Pair[:], l.ID) && l.unproven() {
			at = txn.Earliest(at, l.Alive)
		}
	}
	return at
}

// allowForStall restarts timers that were not served, as when a save waited for the store. No copy of a message
// went out in that time, so its running out says nothing about the end.
func (s *step) allowForStall(event Event) {
	const stall = 2 * time.Second
	switch event.(type) {
	case Adopted, Resumed: // They say more exactly what was missed.
		return
	}
	if txn.Due(s.Deadline(), s.Now.Add(-stall)) {
		if l := s.findLeg((*leg).unconfirmed); l != nil {
			l.In.Excused += s.Now.Sub(s.Deadline())
		}
		for _, l := range s.Legs {
			s.restartTimers(l)
		}
		s.askJoin()
	}
}

func (s *step) resumed(e Resumed) {
	since := e.Since
	s.endOutage(outage{since, cmp.Or(e.Until, s.Now)})
	lost := s.Now.Sub(since)
	forgotten := lost > txn.Timeout-txn.T2 // The ends' transactions may have run out.
	if at := s.Record.AnsweredAt; at != nil && at.After(since) {
		s.redateAnswer(s.Now)
	} else if at == nil && forgotten {
		s.end(serverLost, s.Now) // Its caller may have had no response, and given up without a CANCEL.
	}
	s.askJoin()
	for _, l := range s.Legs {
		if l.In != nil {
			l.In.Doubtful = true
		}
		if forgotten && l.State == clearing && l.Out.first() && s.Now.Sub(s.SentAt) > longOutage {
			l.Out.cancelAnew()
		}
		if l.Out != nil && !l.Out.GiveUp.IsZero() {
			l.Out.GiveUp = l.Out.GiveUp.Add(lost)
		}
		if s.doubtAck(l); l.Ack.sentNear(since) {
			l.Ack.At = s.Now
			s.sendAck(l, l.Ack.Seq)
		}
		if last := l.replied; since.Sub(last.at) < 2*time.Second {
			s.sendReply(l, last.server, last.reply)
		}
		s.restartTimers(l)
		s.resend(l)
	}
}

// dateAnswer moves the answer to when the caller's 200 left, which may be long after its step.
func (s *step) dateAnswer() {
	if s.answering && s.SentAt.After(*s.Record.AnsweredAt) {
		s.redateAnswer(s.SentAt)
	}
	s.answering = false
}

func (s *step) redateAnswer(at time.Time) {
	if l := s.findLeg((*leg).unconfirmed); l != nil {
		at = at.UTC()
		l.AnsweredAt, s.Record.AnsweredAt, s.out.SaveSoon = at, &at, true
	}
}
