package call

import (
	"net/netip"
	"slices"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/base/ident"
	"stayline/internal/call/liveness"
	"stayline/internal/media"
	"stayline/internal/records"
	"stayline/internal/sip"
)

const (
	// ackGrace is how long a re-INVITE waits for the ACK of a 200 that we have just repeated.
	ackGrace = 250 * time.Millisecond
	// yieldTime is how long a carrier's end that still has audio leaves the carrier's turns to those that have none.
	yieldTime = time.Second
)

func (s *step) adopted(e Adopted) {
	raised := e.Epoch - s.Epoch
	s.Epoch = e.Epoch
	if !s.Ended {
		s.Record.Owners = append(s.Record.Owners, records.Owner{Node: s.Node, Epoch: e.Epoch, Since: s.Now.UTC()})
		s.out.SaveSoon = s.Admitted
	}
	if !e.Planned {
		// Owners that died before their first save count too.
		s.Record.Takeovers += int(raised)
	}
	o := s.outage(e.LastAlive, e.Back)
	if !e.Planned {
		s.lostAt = o.From
		s.interruptAll(o)
	}
	for _, l := range s.Legs {
		if !e.Planned && l.State == up && s.mayGoUnheard(l) {
			l.Ack.addUnseen(l.Seq + 1)
			for epoch := range raised {
				if first := (ident.Epoch(l.Seq>>16) + epoch).Sequence(1); first > l.Seq+1 && opensEpoch(first) {
					l.Ack.addUnseen(first)
				}
			}
		}
		// A leg that came from another call has an epoch of its own, which rises in step with the call's.
		l.Seq = (ident.Epoch(l.Seq>>16) + raised).Sequence(0)
		l.Version = (ident.Epoch(l.Version>>16) + raised).Sequence(0)
		if e.Planned {
			l.Life.InterruptReports(o)
		} else {
			s.doubt(l)
		}
	}
	if e.Planned && !e.LastAlive.IsZero() && s.Now.Sub(e.LastAlive) > liveness.LongOutage {
		s.resumed(Resumed{Since: e.LastAlive})
	}
	for _, l := range s.Legs {
		s.findDevice(l)
		local := l.isPhone() && slices.Contains(e.Local, l.Flow.Local.Addr()) && slices.Contains(e.Local, l.Anchor.Addr())
		s.repair(l, !e.Planned && !local)
	}
	if s.Record.AnsweredAt == nil && !e.Planned {
		s.end(serverLost, s.Now)
	}
	s.askJoin()
}

// doubt allows for all that the old owner may have done after its last save.
func (s *step) doubt(l *leg) {
	l.Owed, l.OfferAt, l.Tries, l.Checked, l.Ack.Repeat = false, time.Time{}, 0, true, true
	if l.In != nil {
		if l.In.Doubtful = true; l.In.First && !l.In.Final() {
			l.In.Status = 0 // No provisional response need precede its refusal.
		}
	}
	switch out := l.Out; {
	case out == nil:
	case !out.first():
		l.forgetReinvite()
	case l.State == clearing || s.Record.AnsweredAt == nil:
		out.Unsent = false
		out.cancelAnew()
	default:
		// A transfer's target goes on ringing. Repeating the INVITE brings its last response again.
		out.Unsent, out.Client = false, s.begin(l, sipgo.INVITE, out.Seq)
		if !out.GiveUp.IsZero() {
			out.GiveUp = s.Now.Add(phonePatience)
		}
	}
	// What is left goes again under the new epoch, since the end may have seen a higher CSeq than the stored one.
	l.dropQueued(sipgo.INFO, sipgo.OPTIONS)
	l.withdraw()
}

// repair is the one path of takeover, handover and a moved address: it leaves the addresses that are gone,
// repeats what may have been lost, and has the end sent a re-INVITE if it must be told or asked.
func (s *step) repair(l *leg, reinvite bool) {
	if !s.View.Reachable(l.Onward.Addr()) {
		l.Onward = netip.AddrPort{}
	}
	if l.Anchor.IsValid() && !s.View.Reachable(l.Anchor.Addr()) {
		l.Life.InterruptReports(s.outage(time.Time{}, s.Now))
		s.hurryOnward(l)
		reinvite = true
	}
	var wait time.Duration
	if from := l.Flow.Local.Addr(); !s.View.Reachable(from) {
		if l.Life.Touch == liveness.InTouch { // No Moved dates the loss of a server that dies as it drains.
			s.interrupt(l, s.outage(time.Time{}, s.Now))
		}
		l.Life.Reroute()
		s.leaveAddress(l)
		if l.Trunk != "" && l.Anchor.IsValid() {
			wait = yieldTime
		}
		if l.State == ringing && !l.Ours && !s.View.Addresses[from].Planned {
			s.end(serverLost, s.Now) // Its CANCEL could no longer reach us.
		}
		l.Astray, reinvite = l.State == up, true
		// The responses to an INVITE of ours would go to the address that is gone.
		switch out := l.Out; {
		case out == nil || out.Unsent:
		case !out.first():
			l.forgetReinvite()
		default:
			out.Deaf = true
			if out.cancelAnew(); l.calling() {
				b := s.Hunt.Branches[l.Branch]
				b.Next, b.Flows, b.pause = 0, nil, s.Now.Add(askAgain) // The branch starts again.
				s.leave(l)
				s.out.Save = true // An heir would take the callee's 487 for a refusal.
			}
		}
	}
	if in := l.In; in != nil && (reinvite || in.Doubtful) {
		in.Doubtful, in.grace = true, s.Now.Add(ackGrace)
	}
	s.restartTimers(l)
	s.doubtAck(l)
	s.resend(l)
	if reinvite && l.calling() && s.Transfer != nil {
		l.Owed = true // It may have answered already.
	}
	if reinvite && l.State == up {
		l.Ack.Repeat, l.Tries = true, 0
		l.repaired = [2]addressEpoch{s.heldAt(l.Flow.Local.Addr()), s.heldAt(l.Anchor.Addr())}
		if !l.Owed || l.Out == nil && (l.OfferAt.IsZero() || !l.Anchor.IsValid() && (l.Unpaced || l.Trunk == "")) {
			s.owe(l, wait)
		}
	}
}

// stranded reports whether the leg is on a fixed address that is gone. No Moved tells of one that died before
// the leg moved to it, or while the leg was changing calls.
func (s *step) stranded(l *leg) bool {
	gone := func(ip netip.Addr) bool { return s.View.Addresses[ip].Fixed && !s.View.Reachable(ip) }
	return gone(l.Anchor.Addr()) && l.State != clearing || gone(l.Flow.Local.Addr()) && (!l.search.lost || l.Flow.Transport == sip.UDP)
}

// heldAt returns an address with the epoch under which it works, or will once its heir has it.
func (s *step) heldAt(ip netip.Addr) addressEpoch {
	address := s.View.Addresses[ip]
	if !s.View.Live(address.Holder) {
		address.Epoch++
	}
	return addressEpoch{ip, address.Epoch}
}

func (s *step) dropAnchor(l *leg) {
	l.Anchor, l.Onward, l.Learnt, l.allocateAt = netip.AddrPort{}, netip.AddrPort{}, media.Learnt{}, time.Time{}
}

func (s *step) moved(e Moved) {
	for _, l := range s.Legs {
		if l.Flow.Local.Addr() != e.IP && l.Anchor.Addr() != e.IP {
			continue
		}
		o := s.outage(e.LastAlive, e.Back)
		if l.Flow.Local.Addr() == e.IP && !e.Planned {
			s.interrupt(l, o)
		}
		if l.Anchor.Addr() == e.IP {
			if l.Life.InterruptReports(o); !e.Planned && l.State == up {
				s.Silence.add(o, s.Record.AnsweredAt)
			}
		}
		// One fault can bring an Adopted and a Moved for each of the end's two addresses, but one re-INVITE.
		s.repair(l, !e.Planned && !slices.Contains(l.repaired[:], s.heldAt(e.IP)))
	}
}

func (s *step) anchorLost(anchor netip.AddrPort) {
	if l := s.findLeg(func(l *leg) bool { return l.Anchor == anchor && l.State != clearing }); l != nil {
		s.dropAnchor(l)
	}
}
