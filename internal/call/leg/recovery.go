package leg

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/base/ident"
	"stayline/internal/call/liveness"
	"stayline/internal/call/path"
	"stayline/internal/call/routing"
	"stayline/internal/sip/session"
	"stayline/internal/sip/txn"
)

const (
	// PhonePatience is how long a phone may leave our INVITE without any response when there is somewhere else to
	// try. It may first have to reconnect.
	PhonePatience = 8 * time.Second
	// ackGrace is how long a re-INVITE waits for the ACK of a 200 that we have just repeated.
	ackGrace = 250 * time.Millisecond
	// yieldTime is how long a carrier's end that still has audio leaves the carrier's turns to those that have none.
	yieldTime = time.Second
	// backlogTime lets what a browser sent during an outage arrive, so that our re-INVITE seldom crosses its own.
	backlogTime = time.Second
)

// Recovery mends a leg after a takeover, a handover, an outage or the move of one of its addresses.
type Recovery struct{ Side }

type addressEpoch struct {
	ip    netip.Addr
	epoch ident.Epoch
}

// Outage returns the time from a server's last work until ends could reach the cluster again. Either may be unknown.
func (t *Turn) Outage(lastAlive, back time.Time) liveness.Outage {
	back = cmp.Or(back, t.Now)
	return liveness.Outage{From: txn.Earliest(cmp.Or(lastAlive, back.Add(-txn.T1)), back), To: back}
}

// Interrupt notes an outage of the end's signalling.
func (s Recovery) Interrupt(o liveness.Outage) {
	if s.Unconfirmed() {
		s.In.Outages += s.Now.Sub(o.From)
	}
	if s.datagrams() && o.To.Sub(o.From) > path.MappingSlack {
		s.Path.DoubtMapping()
	}
	s.Life.Interrupt(o, s.Now)
}

// RaiseEpoch puts the leg's CSeq and SDP version ahead of all that earlier owners used. A leg that came from another
// call has an epoch of its own, which rises in step with the call's.
func (s Recovery) RaiseEpoch(raised ident.Epoch) {
	s.Seq = (ident.Epoch(s.Seq>>16) + raised).Sequence(0)
	s.Session.Version = (ident.Epoch(s.Session.Version>>16) + raised).Sequence(0)
}

// TakeOver is RaiseEpoch after a crash. It allows for all that the old owners may have done after the last save.
// Unless it rings on, a first INVITE is about to be refused or cancelled.
func (s Recovery) TakeOver(raised ident.Epoch, ringsOn bool) {
	if s.State == Up && s.mayGoUnheard() {
		s.Ack.addUnseen(s.Seq + 1)
		for epoch := range raised {
			if first := (ident.Epoch(s.Seq>>16) + epoch).Sequence(1); first > s.Seq+1 && opensEpoch(first) {
				s.Ack.addUnseen(first)
			}
		}
	}
	s.RaiseEpoch(raised)
	s.Reinvite, s.Path.Retries, s.Ack.Repeat = session.Schedule{Wanted: s.Ack.Overdue}, 0, true
	if s.In != nil {
		if s.In.AckInDoubt = true; s.In.Unanswered() && !ringsOn {
			s.In.Status = 0 // No provisional response need precede its refusal.
		}
	}
	switch out := s.Out; {
	case out == nil:
	case !out.first():
		out.forget(s.Leg)
	case s.State == Clearing || !ringsOn:
		out.cancelAnew()
	default:
		// Repeating the INVITE brings its last response again, or makes it ring if the first never left.
		out.Phase, out.Client = Sent, s.wire().begin(sipgo.INVITE, out.Seq)
		if !out.GiveUp.IsZero() {
			out.GiveUp = s.Now.Add(PhonePatience)
		}
	}
	s.Queue.inherit(s.Side)
	s.Replies.Owed.inherit(s.Side)
}

// mayGoUnheard reports whether the end's 200 would never reach an heir, because its fixed address or its
// connection dies with a server. The heir must then know the re-INVITE's CSeq, to ACK it unseen. It guesses the one
// after the stored one.
func (s Recovery) mayGoUnheard() bool {
	return s.View.Addresses[s.Path.Flow.Local.Addr()].Fixed || !s.datagrams()
}

// opensEpoch reports whether a CSeq is an heir's first, which the next heir can guess without a save.
func opensEpoch(seq uint32) bool { return seq>>16 > 1 && uint16(seq) == 1 }

// Moved takes the move of one of the end's addresses. One fault can bring a takeover and a move for each of the
// two, but one re-INVITE.
func (s Recovery) Moved(ip netip.Addr, planned bool, o liveness.Outage) {
	if s.Path.Flow.Local.Addr() == ip && !planned {
		s.Interrupt(o)
	} else if s.Path.Flow.Local.Addr() == ip && !s.datagrams() {
		s.Life.MoveConnection(o.From)
	}
	if s.Audio.Anchor.Addr() == ip {
		s.Life.MoveAnchor(o)
	}
	s.Repair(!planned && !slices.Contains(s.repaired[:], s.heldAt(ip)))
}

// heldAt returns an address with the epoch under which it works, or will once its heir has it.
func (s Recovery) heldAt(ip netip.Addr) addressEpoch {
	address := s.View.Addresses[ip]
	if !s.View.Live(address.Holder) {
		address.Epoch++
	}
	return addressEpoch{ip, address.Epoch}
}

// stranded reports whether the leg is on a fixed address that is gone, or on one that is cut from its carrier. Nothing tells of one that died before
// the leg moved to it, or while the leg was changing calls.
func (s Recovery) stranded() bool {
	gone := func(ip netip.Addr) bool { return s.View.Addresses[ip].Fixed && !s.View.Reachable(ip) }
	return gone(s.Audio.Anchor.Addr()) && s.State != Clearing || gone(s.Path.Flow.Local.Addr()) && (!s.Path.Lost() || s.datagrams()) ||
		s.cutFromCarrier()
}

// doubtStop is for an anchor whose last holder gave it up while the ends were not answering. It may have reported as a
// stop of the end's audio what was the beginning of its own cut.
func (s Recovery) doubtStop() {
	const noticing = 5 * time.Second
	address := s.View.Addresses[s.Audio.Anchor.Addr()]
	handover := address.Handover
	cut := liveness.Outage{From: handover.At.Add(-noticing), To: handover.At}
	if address.Planned && !handover.MissedUntil.IsZero() && handover.At.Sub(handover.MissedUntil) < txn.T1 {
		s.Life.DoubtStop(cut)
	}
}

// Repair is the one path of takeover, handover and a moved address: it leaves the addresses that are gone,
// repeats what may have been lost, and has the end sent a re-INVITE if it must be told or asked.
func (s Recovery) Repair(reinvite bool) {
	s.doubtStop()
	audio := &s.Audio
	if audio.Onward.IsValid() && !s.View.Reachable(audio.Onward.Addr()) {
		s.Life.MayHaveMoved()
		audio.Onward = netip.AddrPort{}
	}
	if audio.Anchor.IsValid() && !s.View.Reachable(audio.Anchor.Addr()) {
		s.Life.MoveAnchor(s.Outage(time.Time{}, s.Now))
		audio.hurryOnward()
		reinvite = true
	}
	var wait time.Duration
	cut := s.cutFromCarrier()
	if cut {
		s.Interrupt(s.Outage(s.Now.Add(-cutNoticed), s.Now))
	}
	if cut || !s.View.Reachable(s.Path.Flow.Local.Addr()) {
		if s.loseAddress(); s.Trunk != "" && !cut && audio.Anchor.IsValid() && !s.offers().outdated() {
			wait = yieldTime
		}
		reinvite = true
	} else if s.Session.Remote.WebRTC != nil && !s.offers().outdated() {
		wait = backlogTime
	}
	if in := s.In; in != nil && (reinvite || in.AckInDoubt) {
		in.AckInDoubt, in.grace = true, s.Now.Add(ackGrace)
	}
	s.RestartTimers()
	s.Ack.doubt(s.Side)
	s.Route().resend()
	if reinvite && s.Calling() {
		s.Reinvite.Wanted = true // It may have answered already.
	}
	if due := &s.Reinvite; reinvite && s.State == Up {
		if s.Ack.Repeat = true; !s.Unconfirmed() { // A caller's 481s all say that it has no dialog, whatever came between.
			due.Refusals = 0
		}
		s.repaired = [2]addressEpoch{s.heldAt(s.Path.Flow.Local.Addr()), s.heldAt(audio.Anchor.Addr())}
		if !due.Wanted || s.Out == nil && (!due.Waiting() || !audio.Anchor.IsValid() && !due.InLine()) {
			s.offers().want(wait)
		}
	}
}

// loseAddress is for an end whose service address is gone.
func (s Recovery) loseAddress() {
	address := s.View.Addresses[s.Path.Flow.Local.Addr()]
	planned := address.Planned && s.View.Live(address.Holder) // Else that is how it came to the holder that is lost.
	if s.In.Unanswered() && !s.datagrams() {
		s.In.Connection = max(s.In.Connection, Severed)
	}
	if s.Life.Touch() == liveness.InTouch { // Nothing dates the loss of a server that dies as it drains.
		s.Interrupt(s.Outage(time.Time{}, s.Now))
	}
	s.Life.Reroute()
	s.Route().leaveAddress()
	if s.State == Ringing && !s.Ours && (!planned || s.Path.Lost()) && !s.Call.Status().Emergency {
		s.Call.End(routing.ServerLost, s.Now) // Its CANCEL could no longer reach us.
	}
	if s.Path.StaleContact = s.State == Up; s.Path.StaleContact && !planned {
		s.Replacement.lostUntil = s.Now.Add(txn.Timeout + txn.T2) // It goes on sending there until it has our re-INVITE.
	}
	// The responses to an INVITE of ours would go to the address that is gone.
	switch out := s.Out; {
	case out == nil || out.Unsent():
	case !out.first():
		out.forget(s.Leg)
	default:
		out.ViaGone, out.rejoining = true, rejoining{}
		if out.cancelAnew(); out.mayRejoin(s.Side) {
			s.Note(LegsChanged)
		} else if s.Calling() {
			s.redial()
		}
	}
}

// Resume goes on after the call's own server could send nothing since the turn's FaultAt. With forgotten set, the end
// may have forgotten the last that it was sent.
func (s Recovery) Resume(forgotten bool) {
	if s.In != nil {
		s.In.AckInDoubt = true
	}
	if forgotten && s.State == Clearing && s.Out.first() {
		s.Out.cancelAnew()
	}
	if s.Out != nil && !s.Out.GiveUp.IsZero() {
		s.Out.GiveUp = s.Out.GiveUp.Add(s.Now.Sub(s.FaultAt))
	}
	if s.Ack.doubt(s.Side); sentNear(s.Ack.At, s.FaultAt) {
		s.Ack.At = s.Now
		s.Ack.send(s.Side, s.Ack.Seq)
	}
	s.Replies.repeatAfter(s.Side, s.FaultAt)
	s.RestartTimers()
	s.Route().resend()
}

// Sent takes the time at which the last step's messages left. A probe that spent all its time waiting for the save has it again.
func (s Recovery) Sent(at time.Time) {
	if r := s.Queue.head(); s.Queue.inFlight() && r.probes(s.Leg) && txn.Due(r.Next, at) {
		r.Next = at.Add(txn.T1)
	}
}

// Asked reports whether a request of ours waits for the end's response.
func (l *Leg) Asked() bool { return l.Out != nil || l.Queue.inFlight() }

// WaitOutCut is RestartTimers while the end's server reaches no end. The wait between an INVITE's copies would else double
// without limit. A connection repeats a probe by itself, and a re-INVITE behind that would only double an heir's.
func (s Recovery) WaitOutCut() {
	if s.RestartTimers(); s.Out != nil && !s.Out.Next.IsZero() {
		s.Out.Interval, s.Out.Next = min(s.Out.Interval, txn.T2/2), txn.Earliest(s.Out.Next, s.Now.Add(txn.T2))
	}
	if r := s.Queue.head(); s.Queue.inFlight() && r.probes(s.Leg) && !s.datagrams() {
		r.Next = s.Now.Add(txn.T2)
	}
}

// AcknowledgeUnseen replaces a re-INVITE by its ACK and another. In a cut of only the way back the end has accepted it, and
// would hang up for want of the ACK (RFC 3261 §13.3.1.4).
func (s Recovery) AcknowledgeUnseen() {
	if out := s.Out; s.State == Up && s.datagrams() && out != nil && !out.replacing() && out.Offer.Known() {
		out.forget(s.Leg)
		s.Ack.Repeat, s.Reinvite.Wanted = true, true
	}
}

// RestartTimers gives what is in flight its full time again, since the wait so far was no fault of the end's.
func (s Recovery) RestartTimers() {
	restart := func(t *txn.Timer) {
		if !t.Expires.IsZero() {
			t.Expires = s.Now.Add(txn.Timeout)
		}
	}
	s.Life.Postpone(s.Now)
	if s.In != nil && !s.In.Expires.IsZero() {
		s.In.AwaitAck(s.Now)
	}
	if out := s.Out; out != nil && (!out.ViaGone || out.Phase != Cancelled || len(s.Queue) > 0) { // Else it waits for no response.
		restart(&out.Timer)
	}
	s.Queue.Prolong(s.Now)
	for _, f := range s.Unwanted {
		restart(&f.Timer)
	}
	if least := s.Now.Add(txn.Timeout); !s.Timer.Due.IsZero() && !s.Timer.Ours && least.After(s.Timer.Due) {
		s.Timer.Due = least
	}
}
