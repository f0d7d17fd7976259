package call

import (
	"cmp"
	"net/netip"
	"time"

	"stayline/internal/media"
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

// lostHolder notes the outage of an end whose address has lost its holder. We may have heard of a later one first.
func (s *step) lostHolder(l *leg, ip netip.Addr, o outage) {
	if l.Alive.Equal(l.away.from) && o.from.Before(l.Alive) {
		l.Alive = latest(l.shownAt, o.from)
	}
	stillHeard := l.Flowing && l.Anchor.Addr() != ip
	s.lostTouch(l, o)
	l.Flowing = l.Flowing || stillHeard
}

// lostTouch notes an outage of one end. Until then it was there, if we would have had its BYE, or heard that its
// audio had stopped.
func (s *step) lostTouch(l *leg, o outage) {
	switch l.shownAt = l.Alive; {
	case l.unconfirmed():
		l.In.Excused += s.Now.Sub(o.from)
	case l.missing():
	case !l.Unreached && !l.search.lost && l.State != clearing:
		l.Alive = latest(l.Alive, o.from)
	case l.Flowing:
		l.Alive = latest(l.Alive, o.from.Add(-media.StopNoticed/2))
	}
	l.away = outage{o.from, latest(o.to, l.away.to)}
	l.Flowing = l.Flowing && o.to.Sub(l.audioAt) < closeEnough // A reopened anchor may have reported first.
	// No wait for a turn is long, so a long one was another outage.
	long := max(o.to.Sub(o.from), s.Now.Sub(o.to)) > longOutage
	if l.State == up && long {
		l.Doubted, l.DoubtedSeq, s.out.SaveSoon = txn.Earliest(l.Doubted, o.to), l.Seq, true
	}
}

func (l *leg) missing() bool { return !l.Doubted.IsZero() }

// dates reports whether a request's arrival says when the end sent it.
func (l *leg) dates(e Received) bool {
	switch {
	case l.Astray || l.Rehomed && e.Late: // Earlier copies would have gone to an address that was gone.
		return false
	case l.missing(): // A datagram that came well before the outage's end was taken by a server that was running.
		return l.Flow.Transport == sip.UDP && !e.Late && l.Doubted.Sub(e.At) > longOutage
	case e.Late && (l.Unreached || l.Flowing || l.steady()): // Its way may not be open yet, or its audio tells more.
		return false
	case e.Late && !l.Alive.After(l.away.to): // It has shown no sign since a fault.
		return !l.away.mayHaveDelayed(e.At)
	case l.DoubtedSeq != 0 || l.Unreached && l.steady(): // It answers nothing, so its connection may have been backing off.
		return !l.stopped
	}
	return true
}

// mayHaveDelayed reports whether a datagram may be a copy of one that the outage took, sent over T1 after the first.
// Each wait for a copy is T1 longer than all before it (RFC 3261 §17.1.2.2).
func (o outage) mayHaveDelayed(arrival time.Time) bool {
	length := o.to.Sub(o.from)
	return length > txn.T1 && arrival.Sub(o.to) < length+txn.T1
}

// responded takes an end's response. The end repeats it for each copy of our request, even after it has hung up, so
// it shows only that the end was there when the request was made.
func (s *step) responded(l *leg, seq uint32, at time.Time) {
	if seq > l.DoubtedSeq && seq >= l.askedSeq && l.askedSinceFault() {
		s.answered(l, txn.Earliest(at, l.askedAt.Add(txn.T1)))
	}
}

// askedSinceFault reports whether this owner has made a request of the end since its last outage.
func (l *leg) askedSinceFault() bool { return !l.askedAt.IsZero() && !l.askedAt.Before(l.away.to) }

// answered notes that the end has shown itself since its last outage.
func (s *step) answered(l *leg, at time.Time) {
	if l.Bill.gone() {
		return // An end goes on answering for a while after it has hung up.
	}
	s.out.SaveSoon = s.out.SaveSoon || l.Unreached && !s.Ended
	l.Alive, l.DoubtedSeq, l.Unreached, l.answerBy = latest(l.Alive, at), 0, false, time.Time{}
	l.pauses = l.pauses || l.paused()
	s.found(l)
}

// found saves a missing end's return, of which an heir would not know.
func (s *step) found(l *leg) {
	if !l.missing() {
		return
	}
	if l.Ack.Answers && sentNear(l.Ack.At, l.Doubted) {
		s.sendAck(l, l.Ack.Seq) // The end has no audio without it, and by now repeats its 200 only every T2.
	}
	l.Doubted, s.out.SaveSoon = time.Time{}, s.out.SaveSoon || !s.Ended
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
	if s.Record.AnsweredAt == nil && forgotten {
		s.end(serverLost, s.Now) // Its caller may have had no response, and given up without a CANCEL.
	}
	s.askJoin()
	for _, l := range s.Legs {
		if l.In != nil {
			l.In.Doubtful = true
		}
		if l.missing() && l.State == up && l.Anchor.IsValid() {
			s.out.Ask = append(s.out.Ask, l.Anchor) // Its reports may have been lost.
		}
		if forgotten && l.State == clearing && l.Out.first() && s.Now.Sub(s.SentAt) > longOutage {
			l.Out.cancelAnew()
		}
		if l.Out != nil && !l.Out.GiveUp.IsZero() {
			l.Out.GiveUp = l.Out.GiveUp.Add(lost)
		}
		if s.doubtAck(l); sentNear(l.Ack.At, since) {
			l.Ack.At = s.Now
			s.sendAck(l, l.Ack.Seq)
		}
		if last := l.replied; sentNear(last.at, since) {
			s.sendReply(l, last.server, last.reply)
		}
		s.restartTimers(l)
		s.resend(l)
	}
}
