package call

import (
	"slices"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/call/leg"
	"stayline/internal/call/liveness"
	"stayline/internal/call/path"
	"stayline/internal/call/routing"
	"stayline/internal/call/wiretime"
	"stayline/internal/sip/txn"
)

// maxLegs is for the life of one call.
const maxLegs = 250

// step is a call while it handles one event. It passes the event to the parts that it concerns, and sets the order
// in which they then move.
type step struct {
	*call
	leg.Turn
	env *Env
	// out has the effects that no leg can have.
	out Effects
	// released are the holds of the scripts that have ended in this step.
	released []string
}

func (c *call) newStep(env *Env) *step {
	s := &step{call: c, env: env, Turn: leg.Turn{
		Now: env.Now, Backlog: env.Backlog, View: env.View, Directory: env.Directory, Rand: env.Rand, Home: env.Home, Trunks: env.Trunks,
		OfCall: c.Record.ID,
	}}
	s.Call = bridge{s}
	s.hideNamesakes()
	return s
}

func (c *call) begin(env *Env, event Event) *step {
	s := c.newStep(env)
	c.unmade, c.undoable = nil, nil
	for _, l := range c.Legs {
		l.Life.Sent(env.SentAt)
	}
	c.endLeft(env.SentAt)
	s.settleDepartures(event)
	if c.Hunt != nil {
		c.Hunt.Sent(env.SentAt, env.Now)
	}
	faults{s}.withdrawLateTransfer()
	return s
}

// Step notes what the event says, and then does whatever the call's state calls for. Since the second part
// looks only at the state, it is the same for a new owner as for the old.
func (c *call) Step(env *Env, event Event) Effects {
	before := c.beforeChange(env, event)
	s := c.begin(env, event)
	unbilled := s.findLeg((*leg.Leg).ListensUnbilled)
	faults{s}.noteBegun(event)
	faults{s}.allowForStall(event)
	faults{s}.allowForCut(event)
	switch e := event.(type) {
	case Invited:
		s.invited(e)
	case CallingBack:
		s.callingBack(e)
	case Received:
		s.received(faults{s}.allowForHandover(e))
	case Located:
		s.located(e)
	case Resolved:
		s.eachLeg(func(l leg.Side) { l.Route().Resolved(e.Host, e.Remotes) })
		s.eachLeg(func(l leg.Side) { l.Audio.Destination.Resolved(l, e.Host, e.Remotes) })
		s.Hunt.resolved(s, e)
	case Anchored:
		s.anchored(e)
	case Counted:
		s.limits.counted(s, e)
	case Reported:
		if l := s.findLeg(func(l *leg.Leg) bool {
			return l.Audio.Anchor == e.Anchor && (l.State != leg.Clearing || l.Life.Open())
		}); l != nil {
			l.Audio.Report(s.On(l), e.Report)
			s.Script.reported(s, l, &e.Report)
			s.occupyLate(l)
		} else if l := s.findLeg(func(l *leg.Leg) bool { return l.Audio.Left(e.Anchor) }); l != nil {
			l.Audio.ReportOfFormer(s.On(l), e.Report)
		} else if l := s.findLeg(func(l *leg.Leg) bool { return l.Audio.Lost(e.Anchor) }); l != nil {
			l.Life.ReportOfLostAnchor(e.Report)
		}
	case FlowFailed:
		faults{s}.flowFailed(e)
	case Adopted:
		faults{s}.adopted(e)
	case Moved:
		faults{s}.moved(e)
	case AnchorLost:
		faults{s}.anchorLost(e)
	case Resumed:
		faults{s}.resumed(e)
	case Unreached:
		faults{s}.unreached(e)
	case Refused:
		faults{s}.refused()
	case Withheld:
		faults{s}.withheld(e)
	case Broken:
		s.broken(e)
	case HangUp:
		s.end(routing.ByOperator, s.Now)
	case Placed:
		s.placed(e.Order)
	case Ordered:
		s.ordered(e.Order)
	case Told:
		s.told(&e.Message)
	case JoinFailed:
		transfers{s}.joinFailed(e)
	case FoundRinging:
		s.Pickup.found(s, e.Call)
	case Signed:
		s.Hunt.signed(e)
	case Verified:
		s.verified(e.Verdict)
	case PushFailed:
		s.Hunt.pushFailed(e)
		s.eachAlarm(func(a *alarm) { a.pushFailed(e) })
	case Alerted:
		s.alerted(e.Alert)
	}
	s.Script.take(s, event)
	s.Recorders.take(s, event)
	out := s.settle()
	c.undoable = before.after(c, &out)
	if unbilled != nil && unbilled.State == leg.Up && unbilled.Life.Confirmed() && s.Script == nil && showsAnswer(event) && !s.Grants() {
		out.FirstAudio = true
	}
	if _, report := event.(Reported); report && out.Deferrable && s.OnlyWitnessed() {
		out.SaveAside = c.AwaitsAnswer()
	}
	return out
}

// showsAnswer reports whether the event can show that a caller has its answer, and asks for nothing.
func showsAnswer(event Event) bool {
	received, isMessage := event.(Received)
	_, isReport := event.(Reported)
	return isReport || isMessage && received.Message.CSeq().MethodName == sipgo.ACK
}

func (s *step) received(e Received) {
	l, transferring := s.legOf(e.Message), s.Transfer != nil
	transfers{s}.heard(l, e)
	owed := l != nil && l.OwesAnswer()
	if taken := l != nil && s.On(l).Inbox().Take(leg.Received(e)); !taken && s.Admitted && (l != nil || !s.GaveAway) {
		s.Messages = append(s.Messages, Stray(s.View, e.Message, e.Flow)...)
	}
	s.out.FirstAudio = owed && l.State == leg.Up && l.Session.Remote.Known() && s.Script == nil
	if !transferring && s.Transfer != nil && e.Message.CSeq().MethodName == sipgo.REFER {
		s.referredAt, s.Transfer.Asked = e.At, e.At
	}
}

func (s *step) located(e Located) {
	if s.outlives(e.Phone.Tenant) {
		e.Contacts = nil
	}
	for _, l := range s.Legs {
		if l.Phone() == e.Phone && e.Err == nil {
			s.On(l).Route().Located(e.Contacts)
		}
	}
	s.Hunt.located(s, e)
	s.eachAlarm(func(a *alarm) { a.located(s, e) })
}

func (s *step) anchored(e Anchored) {
	switch l := s.leg(e.Leg); {
	case l == nil || l.State == leg.Clearing:
	case e.Err == nil && s.findLeg(func(l *leg.Leg) bool { return l.Audio.Uses(e.Anchor) }) != nil:
		l.Audio.AskAgain() // An address's new holder cannot know what the last one gave out just before.
	default:
		l.Life.OpenAnchor(s.Now)
		l.Audio.Allocated(s.On(l), e.Anchor, e.Err)
	}
}

// settle runs the timers, then moves every part as far as it can go. A part that moves may free another.
func (s *step) settle() Effects {
	if limit := s.lengthLimit(); txn.Expired(&limit, s.TakenUntil()) {
		s.end(routing.TooLong, s.Now)
	}
	if txn.Due(s.Retry.deadline(), s.Now) {
		s.Retry = nil
	}
	s.eachLeg(leg.Side.Tick)
	transfers{s}.tick()
	s.settlePlacing()
	s.settleScript()
	s.Pickup.settle(s)
	s.Yielding.settle(s)
	s.Verifying.settle(s)
	faults{s}.awaitAnswers()
	s.Hunt.settle(s)
	s.eachLeg(leg.Side.SettleAnchor)
	s.Hunt.prepareInvites(s)
	s.settleConversion()
	s.eachLeg(leg.Side.SettleAnswer)
	s.Recorders.settle(s) // It may want other codecs.
	s.eachLeg(leg.Side.SettleSession)
	s.out.Count = s.Saving() == leg.SaveFirst && s.needsCount()
	s.limits.counting = s.limits.counting || s.out.Count
	s.Hunt.releaseInvites(s)
	s.settleAlarms()
	s.settleBills()
	for _, l := range s.Legs {
		s.On(l).SettleRequests(s.findLeg(func(next *leg.Leg) bool { return next.CallsBackFrom(l) }) != nil)
	}
	s.settleWatch()
	s.eachLeg(leg.Side.SettleAudio)
	s.freeAgents()
	s.Recorders.settle(s)
	s.Legs = slices.DeleteFunc(s.Legs, (*leg.Leg).Cleared)
	return s.effects()
}

func (s *step) eachLeg(f func(leg.Side)) {
	for _, l := range s.Legs {
		f(s.On(l))
	}
}

func (s *step) settleBills() {
	s.followAnswer(s.leg(callerLeg))
	open := false
	for _, l := range s.Legs {
		if doubt := l.Life.SettleCancel(l.Asked() || l.NeedsBye, s.Now, s.Backlog); doubt > 0 {
			s.Record.Legs[l.Place.Line].DoubtMS = doubt.Milliseconds()
			s.Note(leg.Learnt)
		}
		if l.Life.Leaving() && s.On(l).Presence().Inquire() {
			left := s.closeBill(l)
			if s.Recorders.left(s, l, left.At); s.Transfer != nil && s.Transfer.By == l.ID {
				s.Transfer.Left, s.Bounds.Transferor = left.At, left
			}
			s.Note(leg.Witnessed) // Its anchor may now be removed, and the end told, so an heir could not learn the same again.
		}
		open = open || l.Life.Open()
	}
	if s.Ended && !s.Recorded && !open {
		s.out.Record = s.giveRecord()
		s.Note(leg.LegsChanged)
	}
}

func (s *step) effects() Effects {
	s.release()
	s.notePlaced()
	s.publish()
	out, saving := s.out, s.Saving()
	if saving == leg.SaveFirst {
		s.Admitted, s.Shares.Whole = true, s.Shares.Whole || !s.Admitted
		for _, l := range s.Legs {
			l.Saved()
		}
	}
	out.Save, out.SaveSoon, out.Done = saving == leg.SaveFirst, saving == leg.SaveSoon, s.Ended && len(s.Legs) == 0 && s.Alarm == nil && s.Retry == nil
	out.Send, out.Locate, out.Resolve, out.Allocate, out.Ask = s.Messages, s.Phones, s.Hosts, s.Allocations, s.Reports
	out.Stays = s.Stays
	out.Deferrable = out.onlySaves() && s.unmade == nil && s.referredAt.IsZero() // Those last only until the next step.
	return out
}

func (s *step) addLeg(state leg.State, party routing.Party, way path.Path) *leg.Leg {
	s.LastLeg++
	l := leg.New(s.Record.ID, s.Epoch, s.LastLeg, state, party, way, s.Now)
	l.LocalTag += Proof(s.env.CallKey, s.Record.ID)
	s.Legs = append(s.Legs, l)
	l.Place.TenantAfter = max(0, s.Directory.DeletedAt(party.Tenant).UnixMilli())
	s.occupy(l, party.Tenant, party.Extension)
	return l
}

// end is endAt for a call that lasts until the messages of a step at the given time leave.
func (s *step) end(why routing.Failure, now time.Time) { s.endAt(why, wiretime.Departure(now)) }

// endAt starts to clear every leg. The call lasted until the given time, unless its legs' bills say less.
func (s *step) endAt(why routing.Failure, at wiretime.Time) {
	if s.Ended {
		return
	}
	s.endBy(liveness.Exactly(at.Earliest()))
	if s.Transfer != nil {
		s.endWithTransferor(transfers{s}.cutShort())
	}
	s.Ended = true
	s.Note(leg.LegsChanged)
	if s.noteEnd(why); at.Unsent() && s.Record.HungUpBy == hungUpByServer && !s.GaveAway && why != routing.Vanished {
		s.unsentEnd = at.Earliest()
	}
	for _, l := range s.Legs {
		if l.In.Unanswered() {
			l.Place.Refusal = why.Status
			s.expectRetry(l, why)
			l.In.Finish(s.On(l), why.Status)
		}
		s.leave(l)
	}
	s.Hunt, s.Transfer, s.Returned, s.Pickup, s.Until = nil, nil, nil, nil, time.Time{}
	s.endScriptAt(at)
}

// leave takes a leg out of the call and into its record.
func (s *step) leave(l *leg.Leg) {
	if l.State == leg.Clearing {
		return
	}
	paired := s.Pair.Remove(l)
	if l.Contacted() {
		s.NoteIf(l.Calling(), leg.LegsChanged) // An heir would repeat its INVITE, and so ring it again.
		if !s.leavesUnlisted(l) {
			s.openBill(l, s.Ended && l.State == leg.Up && paired, s.Departure())
			s.awaitAnswer(l)
		}
	}
	s.wrapUp(l)
	s.On(l).Leave()
}

// awaitAnswer keeps a callee's line in the record open until its final response, which may be a 200. A call that was not
// admitted in time has rung nobody.
func (s *step) awaitAnswer(l *leg.Leg) {
	if isInvited(l) && s.Record.Cause != routing.Overloaded.Cause {
		l.Life.Cancel(s.Now)
	}
}
