package leg

import (
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/call/routing"
	"stayline/internal/sip"
	"stayline/internal/sip/dialog"
	"stayline/internal/sip/session"
	"stayline/internal/sip/txn"
)

// Side is a leg during one step of its call. The call tells it the event, if that concerns it, and then has it settle,
// in the order of the methods below. Settling looks only at the state, so it is the same for a new owner as for the old.
type Side struct {
	*Leg
	*Turn
}

// Tick runs the leg's timers.
func (s Side) Tick() {
	if r := s.Recovery(); r.stranded() {
		r.Repair(false)
	}
	txn.Expired(&s.trailsUntil, s.Now)
	s.In.tick(s)
	// A request's answer may be among the events that wait. Each copy would bring another, and so keep a late call late.
	if !s.putsOff(s.Out.deadline()) {
		s.Out.tick(s)
	}
	if !s.putsOff(s.Queue.deadline()) {
		s.Queue.tick(s)
	}
	if !s.putsOff(s.Unwanted.deadline()) {
		s.Unwanted.tick(s)
	}
	s.Presence().tickSession()
	s.Route().tick()
	s.offers().tick()
	if s.State == Up && max(uint16(s.Seq), uint16(s.Session.Version)) > maxPerEpoch {
		s.Call.End(routing.TooLong, s.Now)
	}
}

// SettleAnchor asks for an anchor if one is missing.
func (s Side) SettleAnchor() { s.Audio.settle(s) }

// SettleAnswer gives the end's INVITE or waiting UPDATE the best response that the call has for it.
func (s Side) SettleAnswer() {
	s.In.settle(s)
	s.update.settle(s.offers())
}

// SettleSession sends the ACK, re-INVITE or probe that the end needs.
func (s Side) SettleSession() {
	if s.Out.first() {
		s.Out.rejoining.settle(s, s.Out)
	}
	s.Ack.settle(s)
	s.Route().settleLeaving()
	s.offers().settle()
	s.Presence().settleProbe()
	s.Presence().checkRinging()
}

// SettleRequests sends the next of our other requests. An end that has left the call is told so by CANCEL or BYE, as
// soon as SIP allows.
func (s Side) SettleRequests(replacedByCallback bool) {
	s.Presence().settleNews()
	s.Replies.settle(s)
	switch in := s.In; {
	case s.State != Clearing || s.Life.HoldsBye():
	case s.Out != nil:
		if s.Out.mayRingUnheard() {
			s.Out.cancelAnew()
		}
		s.Out.cancel(s)
	case in.first() && in.Accepted() && (!in.AckInDoubt || !in.grace.IsZero()): // BYE waits for the ACK (RFC 3261 §15).
	case replacedByCallback: // An end that has called back keeps its old dialog until it has the new.
	case s.NeedsBye:
		s.Ack.repeat(s)
		s.NeedsBye = false
		s.Queue.Add(sipgo.BYE, s.farewell())
	case in != nil && in.Accepted() && len(s.Queue) == 0:
		s.In = nil
	}
	s.Display.settle(s)
	s.Queue.settle(s)
}

// SettleAudio notes what the step has changed for the end's anchor.
func (s Side) SettleAudio() {
	s.Audio.Destination.settle(s)
	s.Audio.chooseMusic(s)
	s.Audio.chooseTone(s)
	s.Audio.countResumes(s)
}

// Invited begins a caller's leg. Unless its INVITE is refused, TakeInvite follows.
func (s Side) Invited(req *sipgo.Request) {
	seq := s.Seq
	s.Dialog = dialog.Accept(req, s.LocalTag)
	s.Seq = seq
	s.Replacement.noteAbilities(req)
	s.In = &Incoming{Server: s.wire().accept(req, s.Path.Flow), Kind: Initial}
	if sip.HasOption(req, "Require", "100rel") {
		s.In.Provisional = Reliable
	}
	if seconds, _ := session.Interval(req, "Expires"); seconds > 0 {
		s.In.Lapses = s.Now.Add(time.Duration(seconds) * time.Second)
	}
	s.Route().followDialog()
}

// Leave starts to clear the leg.
func (s Side) Leave() {
	if !s.Contacted() {
		s.Out = nil
	}
	if !s.Out.first() {
		s.Replacement.dropReinvite(s)
	}
	if s.In != nil && !s.In.Final() {
		s.In.Finish(s, sipgo.StatusRequestTerminated)
	}
	if s.Queue.drop(sipgo.OPTIONS, sipgo.REFER, sipgo.UPDATE); s.State != Up { // Digits go ahead of a BYE.
		s.Queue.drop(sipgo.INFO)
	}
	s.Farewell = s.reasonToGive().Fields
	s.State, s.Reinvite, s.Audio.Former = Clearing, session.Schedule{}, former{}
	s.probeAt, s.Timer.Due, s.Audio.allocateAt = time.Time{}, time.Time{}, time.Time{}
	s.Note(Learnt)
}

// These return the leg in one of its roles. Each has the logic of one concern, over the leg's state.

// Route finds the way to the end.
func (s Side) Route() Route { return Route{s} }

// Recovery mends the leg after a fault.
func (s Side) Recovery() Recovery { return Recovery{s} }

// Presence asks whether the end is there.
func (s Side) Presence() Presence { return Presence{s} }

// Inbox takes the end's messages.
func (s Side) Inbox() Inbox { return Inbox{s} }

func (s Side) offers() offers { return offers{s} }
func (s Side) wire() wire     { return wire{s} }
