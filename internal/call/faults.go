package call

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/call/leg"
	"stayline/internal/call/liveness"
	"stayline/internal/call/routing"
	"stayline/internal/records"
	"stayline/internal/sip/txn"
)

// longestTakeover is how long a takeover may last while the rest of the cluster works. The heir has then kept all that
// its own ends sent meanwhile.
const longestTakeover = 5 * time.Second

// callerWaits is the longest outage after which the ends' transactions cannot have run out.
const callerWaits = txn.Timeout - txn.T2

// earliestRefusal is less than a server waits for a call's first save, even if the call has waited for the server.
const earliestRefusal = 3 * time.Second

// faults takes the events that tell of a takeover, a handover, an outage or a move. Each leg then mends itself.
type faults struct{ *step }

func (s faults) adopted(e Adopted) {
	raised, o := e.Epoch-s.Epoch, s.Outage(e.LastAlive, e.Back)
	if raised > 1 { // An owner that saved nothing may have moved an end off a fixed address, which has since returned.
		e.Local = slices.DeleteFunc(slices.Clone(e.Local), func(ip netip.Addr) bool { return s.View.Addresses[ip].Fixed })
	}
	if s.Epoch = e.Epoch; !s.Ended {
		s.Record.Owners = append(s.Record.Owners, records.Owner{Node: s.env.Node, Epoch: e.Epoch, Since: s.Now.UTC()})
		s.Note(leg.Learnt)
	}
	s.Begun = e.Planned || !s.mayBeRefused(o)
	ringsOn := s.answered() || e.Planned || s.mayRingOn(o)
	if e.Planned {
		for _, l := range s.Legs {
			s.On(l).Recovery().RaiseEpoch(raised)
			if l.Life.InterruptReports(o); o.To.Sub(o.From) > liveness.Precision && l.State == leg.Up && l.Audio.Anchor.IsValid() {
				s.Reports = append(s.Reports, l.Audio.Anchor)
				l.Life.AwaitReport(s.Now)
			}
		}
		if !e.LastAlive.IsZero() && s.Now.Sub(e.LastAlive) > callerWaits { // Its audio went on, unless the owner tells of an outage.
			s.goOn(Resumed{Since: e.LastAlive})
		}
	} else {
		s.countTakeovers(int(raised))
		s.FaultAt, s.orphaned = o.From, Outage{From: o.From, To: s.Now}
		s.noteSilence(s.Outage(txn.Latest(e.LastAlive, e.RelayedUntil), cmp.Or(e.LentAt, e.Back)))
		for _, l := range s.Legs {
			s.catchUp(l, e.Lapses, o)
			l.Life.InheritAnswer(s.Now)
			// The old owner may have given an end on a leaving address a Contact of its own, and not saved that.
			if s.View.Leaving(l.Path.Flow.Local.Addr()) {
				l.Life.Reroute()
			}
			// The messages of a local end came to this server all along, and it has kept them. But one that is being
			// cleared may have accepted the old owner's BYE, and then has only 481 for ours.
			if l.Life.LoseOwner(o); e.isLocal(l) && !l.Life.Leaving() && !l.Life.Rerouted && o.To.Sub(o.From) <= longestTakeover {
				l.Life.LeaveAlone(s.Now)
			} else {
				s.On(l).Recovery().Interrupt(o)
			}
			if e.isLocal(l) && l.Life.Missing() && l.State == leg.Up { // Its audio may spare it a re-INVITE.
				l.Life.Spare()
				s.Reports = append(s.Reports, l.Audio.Anchor)
			}
			if e.isLocal(l) {
				s.On(l).Presence().Spare()
			}
			l.Place.Counted = true
			unsent := l.Out.Unsent() // It may have left after the count, with no save.
			if s.On(l).Recovery().TakeOver(raised, ringsOn); unsent && ringsOn {
				s.Hunt.watch(s.step, l)
			}
			if isInvited(l) && ringsOn {
				l.Out.AskOnly, l.Out.Unheard = s.mayBeRefused(o), Outage{From: txn.Earliest(s.Hunt.Since, o.From), To: o.To}
			}
		}
	}
	s.Offered = false
	s.prolongAlarms()
	if ringsOn && !e.Planned && o.To.Sub(o.From) > callerWaits { // Before the repair repeats any INVITE.
		s.askWhoWaits()
	}
	for _, l := range s.Legs {
		s.On(l).Route().FindDevice()
		s.On(l).Recovery().Repair(!e.Planned && !e.isLocal(l))
	}
	if !ringsOn {
		s.end(routing.ServerLost, s.Now)
	}
	transfers(s).askJoin()
}

// countTakeovers includes owners that died before their first save, but none that found the call ended.
func (s faults) countTakeovers(claims int) {
	if s.Offered && claims > 1 {
		claims--
	}
	if !s.Ended {
		s.Record.Takeovers += claims
	}
}

// mayRingOn reports whether an heir can go on with a call that is not answered.
func (s faults) mayRingOn(loss Outage) bool {
	return (loss.To.Sub(loss.From) <= callerWaits || s.mayOutlast(isInvited)) &&
		(!s.mayBeRefused(loss) || s.findLeg(isInvited) != nil)
}

func isInvited(l *leg.Leg) bool    { return l.Calling() && l.Out != nil }
func isProceeding(l *leg.Leg) bool { return isInvited(l) && l.Out.Proceeding }

// mayOutlast reports whether an unanswered call can go on after an outage in which its ends' transactions may have run out.
func (s faults) mayOutlast(rings func(*leg.Leg) bool) bool {
	return s.outlastsOutages() || s.findLeg(rings) != nil && s.findLeg(awaitsAnswer) != nil
}

func awaitsAnswer(l *leg.Leg) bool { return l.In.Unanswered() }

// askWhoWaits follows such an outage. A CANCEL or a refusal may have been given up in it, and nobody must ring anew for that.
func (s faults) askWhoWaits() {
	if s.answered() || s.Hunt == nil || s.outlastsOutages() {
		return
	}
	s.Hunt.Progress, s.Hunt.doubtsCaller = cmp.Or(s.Hunt.Progress, sipgo.StatusRinging), true // The question needs an early dialog.
	s.Hunt.outlasted = true
	for _, l := range s.Legs {
		if awaitsAnswer(l) {
			l.In.Connection = leg.Severed
		} else if isInvited(l) {
			l.Out.AskOnly = true
		}
	}
}

// noteBegun relies on an owner's giving no more steps to a call that it has refused. For an heir, any response but 420 to
// its question shows that a callee has the INVITE.
func (s faults) noteBegun(event Event) {
	if _, adopted := event.(Adopted); adopted || s.Begun {
		return
	}
	s.Begun = s.Admitted && s.Epoch == 1
	if e, _ := event.(Received); !s.Begun {
		res, _ := e.Message.(*sipgo.Response)
		s.Begun = res != nil && res.CSeq().MethodName == sipgo.INVITE && res.StatusCode != sipgo.StatusTrying && res.StatusCode != sipgo.StatusBadExtension
	}
}

// awaitAnswers puts off the end of a ring time, a little at each step, until a callee has said whether it rings or has had its time.
func (s faults) awaitAnswers() {
	const putOff = 100 * time.Millisecond
	for _, l := range s.Legs {
		if !isInvited(l) || !s.isAsked(l) && !l.Life.MayHaveAnswered(s.Now) {
			continue
		}
		for _, b := range s.Hunt.Path(l.Place.Branch) {
			if txn.Due(b.Until, s.Now) {
				b.Until = s.Now.Add(putOff)
			}
		}
	}
}

func (s faults) isAsked(l *leg.Leg) bool {
	return !s.Begun && l.Out.AskOnly && s.Now.Sub(s.Record.Owners[len(s.Record.Owners)-1].Since) <= txn.T2
}

// mayBeRefused reports whether the lost owner may have given the caller 503, because the first save was late. Its INVITEs
// have then never left. Otherwise they have long since arrived.
func (s faults) mayBeRefused(loss Outage) bool {
	return !s.Begun && !s.answered() && !s.exemptFromClearing() && loss.To.Sub(s.Record.StartedAt) > earliestRefusal
}

// catchUp tells a leg of the faults that struck its addresses before its owner's loss, and that were not saved.
func (s faults) catchUp(l *leg.Leg, lapses []Lapse, loss Outage) {
	back := l.Life.Back()
	for _, lapse := range lapses {
		if l.State != leg.Up || !lapse.From.Before(loss.From) || !back.Before(lapse.From) || l.Life.Seen.After(lapse.To) {
			continue
		}
		if lapse.IP == l.Audio.Anchor.Addr() {
			l.Life.InterruptReports(lapse.Outage)
			s.noteSilence(lapse.Outage)
		}
		if lapse.IP == l.Path.Flow.Local.Addr() {
			l.Life.Interrupt(lapse.Outage, lapse.To)
		}
	}
}

// isLocal reports whether the new owner held both of a phone's addresses before the fault.
func (e Adopted) isLocal(l *leg.Leg) bool {
	return l.IsPhone() && slices.Contains(e.Local, l.Path.Flow.Local.Addr()) && slices.Contains(e.Local, l.Audio.Anchor.Addr())
}

func (s faults) resumed(e Resumed) {
	s.noteSilence(s.Outage(e.Since, e.Until))
	s.goOn(e)
}

// goOn follows a time in which the call could send nothing.
func (s faults) goOn(e Resumed) {
	o := s.Outage(e.Since, e.Until)
	s.prolongAlarms()
	// A shorter one delays no message by more than the network may.
	interrupted := o.To.Sub(o.From) >= txn.T1 || s.Now.Sub(o.To) > liveness.LongOutage
	if s.FaultAt = e.Since; interrupted {
		for _, l := range s.Legs {
			s.On(l).Recovery().Interrupt(Outage{From: o.From.Add(-e.Forerun), To: o.To})
			l.Life.InterruptReports(o)
		}
	}
	forgotten := s.Now.Sub(e.Since) > callerWaits
	if forgotten {
		s.outlastCaller()
	}
	transfers(s).askJoin()
	for _, l := range s.Legs {
		if interrupted && l.State == leg.Up && l.Audio.Anchor.IsValid() {
			s.Reports = append(s.Reports, l.Audio.Anchor) // Its reports may have been lost.
		}
		s.On(l).Recovery().Resume(forgotten && s.Now.Sub(s.env.SentAt) > liveness.LongOutage)
	}
}

// outlastCaller is for a fault so long that the transactions of an unanswered call's ends may have run out.
func (s faults) outlastCaller() {
	rings := isProceeding
	if s.Epoch > 1 { // No save has a callee's response.
		rings = isInvited
	}
	if !s.answered() && !s.mayOutlast(rings) {
		s.end(routing.ServerLost, s.Now) // Its caller may have had no response, and given up without a CANCEL.
	} else {
		s.askWhoWaits()
	}
}

// unreached is for the ends on addresses that were cut off while their holder kept them. Any of those may have hung up
// meanwhile, and given its BYE up.
func (s faults) unreached(e Unreached) {
	o := s.Outage(e.Since, e.Until)
	anchored := func(l *leg.Leg) bool { return slices.Contains(e.IPs, l.Audio.Anchor.Addr()) && l.State == leg.Up }
	anyAnchored := func(is func(*liveness.Evidence, Outage) bool) bool {
		return s.findLeg(func(l *leg.Leg) bool { return anchored(l) && is(&l.Life.Evidence, o) }) != nil
	}
	// An end that holds or is muted has no audio that could break off, and lost the other's or the music all the same.
	cut := e.Audio == AudioCut || e.Audio == AudioInDoubt && (anyAnchored((*liveness.Evidence).BrokeOff) || !anyAnchored((*liveness.Evidence).MayHaveSent))
	for _, l := range s.Legs {
		if anchored(l) {
			if s.Reports = append(s.Reports, l.Audio.Anchor); cut {
				s.noteSilence(l.Life.SilenceIn(o))
			}
			l.Life.InterruptReports(o)
		}
		if slices.Contains(e.IPs, l.Path.Flow.Local.Addr()) && !l.Life.Seen.After(o.To) {
			s.On(l).Recovery().Interrupt(o)
			s.On(l).Recovery().RestartTimers()
		}
	}
}

// refused ends a call whose caller has had 503 for another copy of its INVITE.
func (s faults) refused() {
	if !s.answered() {
		s.end(routing.Overloaded, s.Now)
	}
}

func (s faults) moved(e Moved) {
	o := s.Outage(e.LastAlive, e.Back)
	// Ends leave the lost server's other fixed addresses in this step, and so before their own event can date that.
	goneToo := func(ip netip.Addr) bool {
		return !e.Planned && ip != e.IP && s.View.Addresses[ip].Fixed && !s.View.Reachable(ip)
	}
	for _, l := range s.Legs {
		if goneToo(l.Audio.Anchor.Addr()) {
			l.Life.InterruptReports(o)
		}
		if goneToo(l.Path.Flow.Local.Addr()) {
			s.On(l).Recovery().Interrupt(o)
		}
		if e.Planned && l.Path.Flow.Local.Addr() == e.IP && (s.anyCutOff() || s.View.Addresses[e.IP].Refusals > 0) { // It may have been given up because ends cannot reach it.
			s.On(l).Recovery().Interrupt(s.Outage(s.Now.Add(-cutOffNoticed), s.Now))
		}
		anchored := l.Audio.Anchor.Addr() == e.IP
		if anchored && !e.Planned && l.State == leg.Up {
			s.noteSilence(s.Outage(txn.Latest(e.LastAlive, e.RelayedUntil), cmp.Or(e.LentAt, e.Back)))
		}
		if anchored || l.Path.Flow.Local.Addr() == e.IP {
			s.On(l).Recovery().Moved(e.IP, e.Planned, o)
		}
	}
}

// cutOffNoticed is about how long a server has been cut off from its ends by the time that it is drained for that.
const cutOffNoticed = 2 * time.Second

func (s faults) anyCutOff() bool {
	for _, server := range s.View.Servers {
		if server.Ends.Silent() && !server.Fenced {
			return true
		}
	}
	return false
}

// allowForHandover marks a datagram late if its address changed hands while the call had no owner. The last holder kept
// its earlier copies, and may have stopped with them.
func (s faults) allowForHandover(e Received) Received {
	if s.orphaned.To.IsZero() || e.Late || e.Flow.Transport.Reliable() {
		return e
	}
	moved := s.View.Addresses[e.Flow.Local.Addr()].Handover.At
	if since := e.At.Sub(moved); since > 0 && since < txn.T2+txn.T1 && s.orphaned.From.Sub(moved) < txn.T1 && moved.Before(s.orphaned.To) {
		e.Late, e.Calm, e.After = true, since, Outage{From: txn.Earliest(s.orphaned.From, moved), To: moved}
	}
	return e
}

func (s faults) flowFailed(e FlowFailed) {
	for _, l := range s.Legs {
		if l.Path.Flow == e.Flow {
			s.On(l).Route().FlowFailed(e.Untaken)
		}
	}
}

func (s faults) anchorLost(e AnchorLost) {
	if l := s.findLeg(func(l *leg.Leg) bool { return l.Audio.Anchor == e.Anchor && l.State != leg.Clearing }); l != nil {
		l.Audio.Drop()
	}
}

// withdrawLateTransfer fails a transfer whose 202 waited for the store until its phone had given the REFER up. Nobody
// has been rung for it yet.
func (s faults) withdrawLateTransfer() {
	late := !s.referredAt.IsZero() && s.env.SentAt.Sub(s.referredAt) >= txn.Timeout
	if s.referredAt = (time.Time{}); !late || s.Transfer == nil {
		return
	}
	transfers(s).withdraw()
}

func (s faults) withheld(e Withheld) {
	if l := s.findLeg(func(l *leg.Leg) bool { return l.Audio.Anchor == e.Anchor && l.State == leg.Clearing }); l != nil {
		l.Queue.Prolong(s.Now)
		l.Life.Postpone(s.Now)
	}
}

// allowForStall restarts timers that were not served, as when a save waited for the store. No copy of a message
// went out in that time, so its running out says nothing about the end.
func (s faults) allowForStall(event Event) {
	const stall = 2 * time.Second
	for _, l := range s.Legs {
		s.On(l).Recovery().Sent(s.env.SentAt)
	}
	switch event.(type) {
	case Adopted, Resumed: // They say more exactly what was missed.
		return
	}
	if deadline := s.Deadline(); txn.Due(deadline, s.Now.Add(-stall)) {
		for _, l := range s.Legs {
			if l.Unconfirmed() {
				l.In.Outages += s.Now.Sub(deadline)
			}
			s.On(l).Recovery().RestartTimers()
		}
		transfers(s).askJoin()
	}
}
