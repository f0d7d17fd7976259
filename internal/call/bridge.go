package call

import (
	"cmp"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/call/leg"
	"stayline/internal/call/pairing"
	"stayline/internal/call/path"
	"stayline/internal/call/routing"
	"stayline/internal/call/wiretime"
)

// bridge is the call as its legs see it. It implements leg.Call.
type bridge struct{ s *step }

func (b bridge) Status() leg.Status {
	c := b.s.call
	status := leg.Status{Admitted: c.Admitted, Answered: c.answered(), Ended: c.Ended, Recorded: c.Recorded, Emergency: c.exemptFromClearing()}
	status.TakesMessage = c.Script != nil && c.Script.Records()
	status.Announcing = c.Recorders.announcing(b.s)
	if c.Hunt != nil && !c.offering() {
		if status.Progress = c.Hunt.Progress; c.answered() && !c.hearsEarlyMedia() || c.Hunt.rang || status.Progress == sipgo.StatusRinging {
			status.RingsFor = c.Hunt.For
		}
	}
	return status
}

func (b bridge) Far(l *leg.Leg) leg.Far { return b.s.far(l) }

func (b bridge) Tell(l *leg.Leg, news leg.News) {
	if peer := b.s.peer(l); peer != nil {
		pairing.Tell(peer, news)
	}
}

func (b bridge) Keyed(l *leg.Leg, k leg.Keypress) leg.Reply {
	peer := b.s.peer(l)
	if peer == nil && b.s.Script.has(l) {
		return b.s.Script.keyed(b.s, k)
	}
	if b.s.Recorders.paused() {
		k.KeepSecret()
	}
	return b.s.On(l).PassOn(k, peer)
}

func (b bridge) RecordKey(l *leg.Leg, on bool) bool { return b.s.Recorders.pressed(b.s, l, on) }

func (b bridge) Legs() []*leg.Leg { return b.s.Legs }

func (b bridge) AddLeg(state leg.State, party routing.Party, way path.Path) *leg.Leg {
	return b.s.addLeg(state, party, way)
}

func (b bridge) End(why routing.Failure, now time.Time) { b.s.end(why, now) }
func (b bridge) Cancelled(at wiretime.Time)             { b.s.endAt(routing.Cancelled, at) }

// Departed lets only a transferor, or a target that is not connected yet, go without ending the call.
func (b bridge) Departed(l *leg.Leg, why routing.Failure, at wiretime.Time) {
	s := b.s
	if s.Transfer != nil && s.Transfer.By == l.ID {
		s.leave(l)
		s.Note(leg.LegsChanged)
		return
	}
	if (transfers{s}).target() == l {
		transfers{s}.failed(routing.NoAnswer)
		return
	}
	if why == routing.Completed && (transfers{s}).leftUnaware(l, at.Earliest()) {
		return
	}
	if why == routing.Completed && !s.Ended {
		if s.hungUp(l); s.Script.has(l) {
			why = cmp.Or(s.Script.Ending(), why)
		}
	}
	s.endAt(why, at)
}

func (b bridge) Progressed(l *leg.Leg, progress leg.Progress) { b.s.Hunt.progressed(b.s, l, progress) }
func (b bridge) Answered(l *leg.Leg)                          { b.s.Hunt.won(b.s, l) }
func (b bridge) Refused(l *leg.Leg, res *sipgo.Response)      { b.s.Hunt.refused(b.s, l, res) }

func (b bridge) Failed(l *leg.Leg, failure routing.Failure, failOver bool) {
	b.s.Hunt.failed(b.s, l, failure, failOver)
}

func (b bridge) Spares(l *leg.Leg) bool { return b.s.Hunt.passOver(l) || b.s.Hunt.bearsWith(b.s, l) }

func (b bridge) TooLarge(l *leg.Leg) {
	b.s.Hunt.retrySmaller(l)
	b.s.Hunt.failed(b.s, l, routing.Unavailable, true)
}

func (b bridge) Redial(l *leg.Leg) {
	b.s.Hunt.branchOf(l).Restart(b.s.Now)
	b.s.leave(l)
}

func (b bridge) CallerAnswered() {
	s := b.s
	s.Record.AnsweredAt = new(s.Now.UTC())
	tenant, _ := s.Directory.Tenant(s.Record.Tenant)
	s.Until = s.Now.Add(routing.MaxCall(tenant))
	s.limitLength(s.leg(callerLeg))
}

func (b bridge) Referred(l *leg.Leg, req *sipgo.Request) leg.Reply {
	return transfers{b.s}.referred(l, req)
}

func (b bridge) DialogReplaced(l *leg.Leg) {
	l.Place.Referred = false
	if t := b.s.Transfer; t != nil && t.By == l.ID {
		t.Unsubscribe()
	}
}
