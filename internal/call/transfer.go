package call

import (
	"slices"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/call/leg"
	"stayline/internal/call/pairing"
	"stayline/internal/call/routing"
	"stayline/internal/call/transfer"
	"stayline/internal/sip/txn"
)

// JoinTime is how long an Effects.Join may take.
const JoinTime = transfer.JoinTime

const transferHops = 69

// transfers does to the call's legs what its transfer asks for.
type transfers struct{ *step }

func (s transfers) referred(l *leg.Leg, req *sipgo.Request) leg.Reply {
	t, reply := transfer.Read(req, l)
	if t != nil {
		if status := s.begin(l, t); status != reply.Status {
			return leg.Reply{Status: status}
		}
	}
	return reply
}

// begin returns the status with which a leg's transfer is accepted or refused.
func (s transfers) begin(l *leg.Leg, t *transfer.Transfer) int {
	peer := s.peer(l)
	switch {
	case !s.mayBeTransferred() || s.legsSoFar() >= maxLegs || l.Queue.Full():
		return sipgo.StatusForbidden
	case s.Yielding != nil:
		return sipgo.StatusRequestPending
	case s.Script != nil:
		return s.beginYielding(l, t)
	case s.Transfer != nil || l.State != leg.Up || peer == nil || peer.State != leg.Up || peer.Ack.Waiting() || !peer.Described():
		return sipgo.StatusRequestPending
	case t.Stage() == transfer.Joining && s.replacedBy(t) != nil:
		return sipgo.StatusForbidden
	}
	t.For, t.To = peer.ID, plainText(t.To)
	s.Transfer, s.Returned, l.Place.Referred = t, nil, true
	s.Note(leg.LegsChanged)
	if s.notify(sipgo.StatusTrying); t.Stage() == transfer.Joining {
		s.askJoin()
	} else {
		meant := routing.Read(s.Directory, l.Party.Tenant, t.To)
		t.To, t.Withheld = meant.Number, meant.Withheld
		s.startHunt(peer, meant.Target, transferHops, nil)
	}
	return sipgo.StatusAccepted
}

// inDoubt reports whether a fault has kept the transferor from showing that it has its 202 for as long as a phone waits for that.
// It may have reported a failure by now, and nothing that it says later tells (journal/late-transfers.md).
func (s transfers) inDoubt(at time.Time) bool {
	t := s.Transfer
	switch {
	case t == nil || t.Asked.IsZero() || s.transferor() == nil:
		return false
	case t.Event == "": // It would have repeated its REFER, had the way been open.
		return s.transferor().Life.UnheardThrough(Outage{From: t.Asked.Add(txn.T2), To: t.Asked.Add(txn.Timeout - txn.T2)})
	}
	return at.Sub(t.Asked) >= txn.Timeout && awaitsNotify(s.transferor())
}

func awaitsNotify(l *leg.Leg) bool {
	for _, request := range l.Queue {
		if request.Method == sipgo.NOTIFY {
			return true
		}
	}
	return false
}

// heard takes a resumption, or the answer to a NOTIFY. The transfer waits for that answer, since one that came in time may have been kept through the fault.
func (s transfers) heard(l *leg.Leg, e Received) {
	res, _ := e.Message.(*sipgo.Response)
	switch {
	case s.resumedBy(e):
		s.resumed()
	case res == nil || res.CSeq().MethodName != sipgo.NOTIFY || s.Transfer == nil || l == nil || l != s.transferor():
	case s.inDoubt(e.At):
		s.withdraw()
	case res.IsSuccess():
		s.Transfer.Asked = time.Time{}
	}
}

// withdraw fails a transfer that its phone may no longer want.
func (s transfers) withdraw() {
	for _, l := range s.Legs {
		if l.Calling() {
			s.leave(l)
		}
	}
	s.Hunt = nil
	s.failed(routing.Unavailable)
}

// replacedBy returns the leg of this call that a transfer names, or nil.
func (s transfers) replacedBy(t *transfer.Transfer) *leg.Leg {
	return s.findLeg(func(l *leg.Leg) bool { return t.Replaces.Matches(&l.Dialog) })
}

func (s transfers) joining() bool { return s.Transfer != nil && s.Transfer.Stage() == transfer.Joining }

// askJoin asks, or asks again, for the consultation call if a transfer waits for one. One that waits for a codec gets its
// full time again.
func (s transfers) askJoin() {
	if s.joining() {
		s.out.Join = s.Transfer.AwaitJoin(s.Now)
	} else if target := s.target(); target != nil {
		s.Transfer.Answered(target.ID, s.Now)
	}
}

// target returns the leg that has answered a transfer which is not made yet, or nil.
func (s transfers) target() *leg.Leg {
	if s.Transfer == nil {
		return nil
	}
	return s.leg(s.Transfer.Target)
}

// transferor returns its leg, if it is still in the call.
func (s transfers) transferor() *leg.Leg {
	return s.findLeg(func(l *leg.Leg) bool { return l.ID == s.Transfer.By && l.State == leg.Up })
}

func (s transfers) notify(status int) { s.notifyOf(s.Transfer, status) }

func (s transfers) notifyOf(t *transfer.Transfer, status int) {
	content, wanted := t.Notification(status)
	if by := s.leg(t.By); wanted && by != nil && by.State == leg.Up {
		by.Queue.Add(sipgo.NOTIFY, content)
	}
}

func (s transfers) tick() {
	switch t := s.Transfer; {
	case t == nil:
	case t.Event == "" && s.inDoubt(s.Now):
		s.withdraw()
	case !txn.Expired(&t.Until, s.TakenUntil()):
		s.connectTarget()
	case t.AsksAgain(s.Now):
		s.out.Join = t.Other
	case s.joining() || s.target() != nil:
		s.failed(routing.Unavailable)
	}
}

func (s transfers) joinFailed(e JoinFailed) {
	switch {
	case s.Pickup != nil:
		s.Pickup.missed(s.step)
	case s.Yielding != nil && e.NoDialog:
		s.Yielding.finish(s.step, noSuchCall.Status)
	case s.Yielding != nil:
		s.Yielding.finish(s.step, routing.Unavailable.Status)
	case s.joining() && e.NoDialog:
		s.failed(noSuchCall)
	case s.joining():
		s.failed(routing.Unavailable)
	}
}

// connectTarget makes the transfer, once its target has answered and audio can pass.
func (s transfers) connectTarget() {
	target := s.target()
	if target == nil || target.Ack.Overdue || s.inDoubt(s.Now) {
		return
	}
	switch transferee := s.leg(s.Transfer.For); s.matchCodecs(transferee, target) {
	case pairing.Matched:
		s.made(target)
		s.connect(transferee, target)
	case pairing.Unmatchable:
		s.failed(routing.Incompatible)
	}
}

// failed returns the transferee to the transferor, whose phone rings again if it has hung up.
func (s transfers) failed(failure routing.Failure) {
	if target := s.target(); target != nil {
		s.leave(target)
	}
	s.endScript()
	s.leg(s.Transfer.For).Session.EndTrial()
	s.Transfer.Target, s.Transfer.Withheld, s.Transfer.Patience = 0, false, time.Time{}
	switch t := s.Transfer; {
	case s.transferor() != nil:
		s.notify(failure.Status)
		t.Return(s.Now)
		s.Transfer, s.Returned = nil, t
	case t.Abandon():
		s.startHunt(s.leg(t.For), routing.Devices(t.Party.Tenant, t.Party.Extension), transferHops, nil)
	default:
		s.end(routing.Completed, s.Now)
	}
	s.Note(leg.LegsChanged)
}

// leftUnaware rings back a transferor who hung up at the given time, before it can have learnt that its transfer failed.
// It reports whether that is so.
func (s transfers) leftUnaware(l *leg.Leg, at time.Time) bool {
	t, untold := s.Returned, awaitsNotify(l)
	untold = untold || t != nil && t.ToldMade && l.Session.Holding
	if t == nil || t.By != l.ID || t.Party.Feature || s.Ended || s.peer(l) == nil || !untold && at.After(t.Until) {
		return false
	}
	s.Transfer, s.Returned = t, nil
	s.leave(l)
	s.failed(routing.Unavailable)
	return true
}

// cutShort is for a call that ends before its transfer is made. The transferor was then the last to talk to the transferee,
// so the call lasted no longer than its leg. It returns when that left, or zero if its bill has yet to tell.
func (s transfers) cutShort() time.Time {
	s.notify(sipgo.StatusRequestTerminated)
	if l := s.leg(s.Transfer.By); l != nil {
		l.Place.EndsCall = true
	}
	return s.Transfer.Left
}

// made releases the transferor, once the transferee has its new peer. That is nil if the cluster itself answers.
func (s transfers) made(target *leg.Leg) {
	s.keepUnmade()
	s.Reversed = s.Reversed != (s.Pair[1] == s.Transfer.For) // The next pair begins with the transferee.
	if s.Transfer.Stage() != transfer.Recalling {
		i := len(s.Record.Transfers)
		s.Record.Transfers = append(s.Record.Transfers, s.Transfer.Record(s.Now))
		s.date(s.Departure(), func(at time.Time) { s.Record.Transfers[i].At = at.UTC() })
		s.introduce(s.leg(s.Transfer.For), target)
	}
	s.notify(sipgo.StatusOK)
	succeeds := s.Transfer.Left
	if l := s.transferor(); l != nil {
		succeeds = l.Life.Known()
		s.leave(l)
	}
	if target != nil {
		target.Place.Succeeds = succeeds
	}
	s.Transfer = nil
	s.Note(leg.LegsChanged)
}

func (c *call) Seeks(machine Machine) bool {
	var wanted transfer.Replaces
	switch {
	case c.Pickup != nil:
		wanted = c.Pickup.Replaces
	case c.Yielding != nil:
		wanted = c.Yielding.Replaces
	case c.Transfer != nil:
		wanted = c.Transfer.Replaces
	}
	return wanted.Ours == "" || machine.(*call).findLeg(func(l *leg.Leg) bool { return wanted.Matches(&l.Dialog) }) != nil
}

func (c *call) Join(env *Env, machine Machine) (own, others Effects) {
	othersEnv := *env
	othersEnv.SentAt = env.OthersSentAt
	s, o := c.begin(env, nil), machine.(*call).begin(&othersEnv, nil)
	switch {
	case s.Pickup != nil:
		s.Pickup.join(s, o)
	case s.Yielding != nil:
		s.Yielding.join(transfers{s}, transfers{o})
	case transfers{s}.joining():
		transfers{s}.join(transfers{o})
	}
	own, others = s.settle(), o.settle()
	s.unmade, o.unmade = nil, nil // Neither call can take a join back alone.
	return own, others
}

// join gives this call all of the other's legs but the transferor's: the target, or the legs that are still
// ringing it. The other call ends with its own record, which leaves those legs out.
func (s transfers) join(o transfers) {
	t := s.Transfer
	replaced := o.replacedBy(t)
	if !o.mayGiveAway(replaced, t.Party) || s.legsSoFar()+len(o.Legs) > maxLegs {
		s.failed(noSuchCall)
		return
	}
	if t.Replaces.EarlyOnly && replaced.State == leg.Up && s.transferor() != nil { // RFC 3891 §3.
		s.failed(routing.Busy)
		return
	}
	if s.inDoubt(s.Now) || o.owedCallback() != nil { // Only its own call can put a call-back that fails back in its place.
		t.Other = o.Record.ID
		t.PutOffJoin(s.Now)
		return
	}
	target := o.peer(replaced)
	if o.Hunt == nil && o.Script == nil { // Both calls stay as they are until audio can pass.
		switch s.matchCodecs(s.leg(t.For), target) {
		case pairing.Matching:
			t.Other = o.Record.ID
			t.PutOffJoin(s.Now)
			return
		case pairing.Unmatchable:
			s.failed(routing.Incompatible)
			return
		}
	}
	o.withdrawOffer()
	s.Record.Absorb(&o.Record)
	s.Recorders.absorb(o.Recorders)
	known := o.Record.For(t.Party.Tenant)
	if replaced.ID != callerLeg {
		known.To = known.From
	}
	o.Legs = slices.DeleteFunc(o.Legs, func(l *leg.Leg) bool {
		moves := l != replaced && l.State != leg.Clearing
		if moves {
			o.handWatchOver(l.ID, s.Record.ID)
			before := *l
			o.date(o.Departure(), func(at time.Time) { o.shareLeg(&before, at) })
			s.date(s.Departure(), func(at time.Time) { l.Place.JoinedAt = at })
			s.takeStay(o.step, l)
			s.takeLeg(l)
		}
		return moves
	})
	switch {
	case o.Hunt != nil:
		t.Joined(o.Record.ID, known.To)
		s.learnCallee(s.leg(t.For), o.Hunt.Branches[0].Target.Tenant, o.knownTo(replaced.Party))
		s.Hunt = o.Hunt
		s.Hunt.For, s.Hunt.Location = t.For, location{}
		s.Hunt.dropSignatures()
		s.Hunt.LookAgain()
	case o.Script != nil:
		target, _ := o.Script.forTransferee()
		t.Joined(o.Record.ID, known.To)
		s.learnCallee(s.leg(t.For), target.Tenant, o.knownTo(replaced.Party))
		if !s.takePlace(o.step) {
			s.startHunt(s.leg(t.For), target, transferHops, nil)
		}
	default:
		if target.Party.Tenant == t.Party.Tenant { // Of another tenant's party, the transferor has only the number.
			known.To = target.Party.String()
		}
		t.Joined(o.Record.ID, known.To)
		s.learnCallee(s.leg(t.For), target.Party.Tenant, o.knownTo(replaced.Party))
		s.learnCaller(target, s.leg(t.For))
		s.made(target)
		s.connect(s.leg(t.For), target)
	}
	o.GaveAway = true
	s.Note(leg.LegsChanged)
	o.end(routing.Transferred, s.Now)
	o.date(o.Departure(), func(at time.Time) { o.putOffEnd(s.Now, at) })
}

// mayGiveAway reports whether the leg is the transferor's, in a call that can be handed to the transferee.
func (s transfers) mayGiveAway(replaced *leg.Leg, transferor routing.Party) bool {
	if replaced == nil || replaced.Phone() != (Phone{Tenant: transferor.Tenant, Extension: transferor.Extension}) ||
		replaced.Party.Feature != transferor.Feature || s.Pickup != nil || s.Transfer != nil || !s.mayBeTransferred() {
		return false
	}
	if s.Hunt != nil {
		return s.Hunt.For == replaced.ID
	}
	if s.Script != nil {
		_, allowed := s.Script.forTransferee()
		return allowed && s.Script.has(replaced)
	}
	target := s.peer(replaced)
	return target != nil && target.State == leg.Up && target.Session.Remote.Known()
}
