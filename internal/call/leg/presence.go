package leg

import (
	"slices"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/base/level"
	"stayline/internal/call/liveness"
	"stayline/internal/call/path"
	"stayline/internal/call/routing"
	"stayline/internal/sip/sdp"
	"stayline/internal/sip/txn"
)

// Presence sends the probes that package liveness wants, and clears an end that is found to be gone.
type Presence struct{ Side }

// checkRinging asks a callee whether it still rings after a fault, so that a later answer need not be doubted.
func (s Presence) checkRinging() {
	if txn.Due(s.ringCheckAt(), s.Now) {
		s.Life.RingChecked(s.Now)
		s.Out.Ask(s.Side)
	}
}

func (l *Leg) ringCheckAt() time.Time {
	if !l.Calling() || l.Out == nil || !l.Out.Proceeding || l.Path.Searching() {
		return time.Time{}
	}
	return l.Life.RingCheckAt()
}

// settleProbe asks the end whether it is there, when it is out of touch or has given no sign for too long.
func (s Presence) settleProbe() {
	s.Life.ExpectAudio(s.Session.Remote.Direction == sdp.SendRecv && !s.Session.Holding && !s.Faxing(), s.Now)
	sparing := uint16(s.Seq) >= maxPerEpoch/2 // Each probe takes a CSeq.
	s.Life.AllowPulses(s.pulseCrowd(sparing))
	if s.View.Level < level.Five {
		call, _ := CallOfTag(s.LocalTag)
		s.Life.PutOffRenewal(call, s.Now)
	}
	if s.Life.Tick(s.TakenUntil()); txn.Due(s.Life.GoneAt(), s.TakenUntil()) {
		if s.Life.Spoke(); s.State == Up { // One that stays has its time anew.
			s.unanswered()
		}
	}
	if s.probeAt = (time.Time{}); s.State != Up || s.Unconfirmed() || !s.mayProbe() {
		return
	}
	if by, due := s.Life.TestsStack(); due {
		s.Queue.test(by, s.Dialog)
		return
	}
	switch due := s.Life.NextProbe(sparing); {
	case due.After(s.Now):
		s.probeAt = due
	case !s.turnsQueued() && s.Life.Probe(sparing) && !s.Reinvite.Wanted:
		s.offers().want(0)
		s.offers().settle()
	default:
		s.Queue.ask(s.Life.ProbesBy())
		if anchor := s.Audio.Anchor; s.Life.Touch() != liveness.InTouch && s.View.Reachable(anchor.Addr()) && !slices.Contains(s.Reports, anchor) {
			s.Reports = append(s.Reports, anchor) // Its audio may spare it a re-INVITE.
		}
	}
}

// pulseCrowd is for AllowPulses. A silent phone has a place of its own. Other ends share a few, so that a fault does not
// multiply the probes of the servers that are left.
func (s Presence) pulseCrowd(sparing bool) float64 {
	switch {
	case sparing || s.Faxing():
	case s.Trunk == "" && (s.Life.Silent() || !s.Life.Rerouted):
		return 1
	case s.State == Up && s.Life.WantsPulses():
		return s.Trunks.PulseCrowd(s.Trunk, s.LocalTag, s.Now)
	}
	return 0
}

// turnsQueued reports whether re-INVITEs wait for the end's carrier. A probe that joined them would hold up ends without audio.
func (s Presence) turnsQueued() bool { return s.Trunk != "" && s.Trunks.Queued(s.Trunk) }

// Spare is for a phone that is local to its heir, and so is to get no re-INVITE from the takeover.
func (s Presence) Spare() {
	s.sparedUntil = s.Now.Add(10 * time.Second)
	s.Timer.Doubt(s.Now)
}

// askGently sends a spared end an empty INFO where OPTIONS has settled nothing, and reports whether it did. Any outcome
// but a 200 is left to a re-INVITE after all.
func (s Presence) askGently() bool {
	gently := s.State == Up && s.Now.Before(s.sparedUntil) && !s.Reinvite.Wanted && !s.Life.EchoesAny(liveness.ByInfo)
	if s.sparedUntil = (time.Time{}); gently {
		s.Queue.Add(sipgo.INFO, txn.Content{})
	}
	return gently
}

// insist follows a probe that has settled nothing.
func (s Presence) insist() {
	if s.Life.Insist() && !s.askGently() && !s.Reinvite.Wanted {
		s.offers().want(0)
	}
}

// mayProbe lets a probe go ahead of a re-INVITE that waits for its carrier's turn.
func (s Presence) mayProbe() bool {
	return s.Out == nil && len(s.Queue) == 0 && (!s.Reinvite.Wanted || s.Reinvite.Waiting() && !s.offers().outdated())
}

// probed takes the final response to OPTIONS.
func (s Presence) probed(res *sipgo.Response) {
	echo := echoOf(res)
	s.NoteIf(s.Life.HoldsBye() && res.IsSuccess(), Witnessed) // Our BYE follows, after which an heir could not ask again.
	if s.Life.Probed(res.CSeq().SeqNo, echo, s.Reinvite.Wanted, s.Arrived) && s.State != Clearing && !s.Reinvite.Wanted &&
		(echo == liveness.Unknown || !s.askGently()) {
		s.offers().want(0)
	}
}

// showsEnd reports whether only the end's dialog can have given a response. A proxy may give most refusals for an end
// that is gone, many accept BYE or OPTIONS whatever their dialog, and an end that hangs up ends our requests with 487.
func showsEnd(res *sipgo.Response) bool {
	switch res.CSeq().MethodName {
	case sipgo.BYE, sipgo.OPTIONS:
		return false
	}
	switch res.StatusCode {
	case sipgo.StatusRequestPending, sipgo.StatusNotAcceptableHere, sipgo.StatusGlobalNotAcceptable:
		return true
	}
	return res.StatusCode > sipgo.StatusTrying && res.StatusCode < 300
}

// settleNews acts on what has been learnt of the end in this step.
func (s Presence) settleNews() {
	news := s.Life.TakeNews()
	if s.Life.Answered() && !s.Call.Status().Recorded {
		s.NoteIf(news.SaveNow, Witnessed)
		s.NoteIf(news.Save, Learnt)
	}
	if news.Returned && s.Ack.Exchange.Described() && sentNear(s.Ack.At, s.Life.Back()) {
		s.Ack.send(s.Side, s.Ack.Seq) // The end has no audio without it, and by now repeats its 200 only every T2.
	}
}

// Inquire asks whom the leg's open bill wants asked, and reports whether that can be closed.
func (s Presence) Inquire() (settled bool) {
	lasting := s.datagrams() || s.IsPhone() && !s.Life.Severed // A carrier's BYE may take a connection of its own.
	next := s.Life.Inquire(s.Now, liveness.Ways{
		Anchor: s.View.Reachable(s.Audio.Anchor.Addr()), End: !s.Path.Searching(), Direct: lasting && !s.Path.Lost() && !s.Path.Guessed,
		Absent: !s.datagrams() && s.Path.Lost(), Untold: s.NeedsBye, Backlog: s.Backlog,
		LateStart: slices.ContainsFunc(s.Call.Legs(), func(l *Leg) bool { return l.Life.StartsLate() }),
	})
	s.NoteIf(next.Save, Witnessed)
	if next.AskAnchor {
		s.Reports = append(s.Reports, s.Audio.Anchor)
	}
	switch {
	case next.Settled || !s.Life.HoldsBye() && !next.TestStack:
		s.Queue.drop(sipgo.OPTIONS)
	case len(s.Queue) > 0:
	case next.Reinvite:
		s.reinviteOnce()
	case next.By == liveness.ByBye: // A stack may accept a second BYE for a dialog that it is ending (RFC 5407 §3.2.1).
		s.Queue.test(next.By, s.Dialog)
	case next.AskEnd || next.TestStack:
		s.Queue.ask(next.By)
	}
	return next.Settled
}

// reinviteOnce asks an end that is being cleared. Our BYE waits for no copy, and for no turn of its carrier's.
func (s Presence) reinviteOnce() {
	if s.In != nil || s.Out != nil || s.turnsQueued() || s.Trunk != "" && s.takeTurn().After(s.Now) {
		return
	}
	(&Outgoing{Offer: s.offers().reoffer(), turn: s.Now}).open(s.Side)
	s.Replacement.dropReinvite(s.Side)
}

func (s Presence) tickSession() {
	switch {
	case s.State != Up || !s.Timer.Ours && s.putsOff(s.Timer.Due) || !s.Timer.Expired(s.Now):
	case s.Timer.Ours || s.Life.Audible(s.TakenUntil()):
		// An end whose audio flows may have sent its refresh to a server that died, so it is asked.
		s.Reinvite.Hurry()
	default:
		s.vanish()
	}
}

// unanswered handles a request of ours that timed out, and reports whether the end stays in the call.
func (s Presence) unanswered() bool {
	quiet := s.TakenUntil().Sub(s.Life.Known())
	stays := quiet < liveness.AudibleFor || s.Path.Lost() && s.IsPhone() && min(quiet, s.TakenUntil().Sub(s.Life.Back())) < path.ReconnectTime
	if !stays {
		s.vanish()
	}
	return stays
}

// unreached is unanswered for a re-INVITE that a proxy could not pass on, which may be over in a moment
// (RFC 5057 §5.1). The end has as long as one that leaves a probe unanswered, and never a single try.
func (s Presence) unreached() bool {
	return s.Reinvite.Refusals < 2 || s.TakenUntil().Sub(s.Life.Known()) < liveness.ProbeAfter+txn.Timeout || s.unanswered()
}

// callerDue returns how long to wait for a caller whose connection failed while its call rings. One that has had its
// time to reconnect is still given a moment, in which it may be found on a new connection.
func (s Presence) callerDue() time.Time {
	return s.Now.Add(min(max(s.Life.Known().Add(path.ReconnectTime).Sub(s.Now), txn.T2), txn.Timeout))
}

// vanish clears an end that went without a BYE.
func (s Presence) vanish() {
	s.Call.Departed(s.Leg, routing.Vanished, s.Departure())
	s.Life.Vanished()
}

// disowned clears an end that no longer knows the dialog. One that was there a moment ago, or until an outage,
// hung up, and its BYE was lost.
func (s Presence) disowned() {
	why := routing.Vanished
	if s.Life.Missing() || s.Arrived.Earliest().Sub(s.Life.Known()) < liveness.ProbeAfter {
		why = routing.Completed
	}
	s.Call.Departed(s.Leg, why, s.Arrived)
	s.Life.Disowned(s.Arrived)
}
