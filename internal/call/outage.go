package call

import (
	"cmp"
	"time"

	"stayline/internal/call/liveness"
	"stayline/internal/sip/txn"
)

// outage returns the time from a server's last work until ends could reach the cluster again. Either may be unknown.
func (s *step) outage(lastAlive, back time.Time) liveness.Outage {
	back = cmp.Or(back, s.Now)
	return liveness.Outage{From: txn.Earliest(cmp.Or(lastAlive, back.Add(-txn.T1)), back), To: back}
}

// interruptAll notes an outage of the whole call that is over.
func (s *step) interruptAll(o liveness.Outage) {
	s.Silence.add(o, s.Record.AnsweredAt)
	for _, l := range s.Legs {
		s.interrupt(l, o)
		l.Life.InterruptReports(o)
	}
}

// interrupt notes an outage of one end's signalling.
func (s *step) interrupt(l *leg, o liveness.Outage) {
	if l.unconfirmed() {
		l.In.Excused += s.Now.Sub(o.From)
	}
	l.Life.Interrupt(o, s.Now)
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
	o := s.outage(since, e.Until)
	// A shorter one delays no message by more than the network may.
	interrupted := o.To.Sub(o.From) >= txn.T1 || s.Now.Sub(o.To) > liveness.LongOutage
	if s.lostAt = since; interrupted {
		s.interruptAll(o)
	}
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
		if interrupted && l.State == up && l.Anchor.IsValid() {
			s.out.Ask = append(s.out.Ask, l.Anchor) // Its reports may have been lost.
		}
		if forgotten && l.State == clearing && l.Out.first() && s.Now.Sub(s.SentAt) > liveness.LongOutage {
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
