package call

import (
	"net/netip"
	"slices"
	"time"

	"stayline/internal/sip"
	"stayline/internal/sip/registrar"
	"stayline/internal/sip/txn"
)

// The waits between looks for an end that has lost its connection. Most phones are back within eagerSearch.
const (
	firstSearch, quickSearch, lastSearch = 100 * time.Millisecond, 400 * time.Millisecond, 2 * time.Second
	eagerSearch                          = 15 * time.Second
)

// search looks for a new flow to an end, while there is something to send it.
type search struct {
	lost        bool
	looking     bool // A Locate is in flight.
	checking    bool // So is one that only asks whether a NAT has moved the phone.
	at          time.Time
	wait, spent time.Duration
}

func (s *step) reachable(flows []sip.Flow) []sip.Flow {
	return slices.DeleteFunc(slices.Clone(flows), func(f sip.Flow) bool { return !s.View.Reachable(f.Local.Addr()) })
}

// ways returns the flows to a phone that still work; failing that, UDP from this server, which reaches a
// phone that is behind no filter.
func (s *step) ways(flows []sip.Flow) []sip.Flow {
	ways := s.reachable(flows)
	if i := slices.IndexFunc(flows, func(f sip.Flow) bool { return f.Transport == sip.UDP }); len(ways) == 0 && i >= 0 {
		return []sip.Flow{{Local: s.Home, Remote: flows[i].Remote}}
	}
	return ways
}

// findDevice looks up a caller's registration, if its flow is one that a takeover would not bring back.
func (s *step) findDevice(l *leg) {
	if l.isPhone() && l.Device == "" && l.State != clearing && (l.Flow.Transport != sip.UDP || s.View.Addresses[l.Flow.Local.Addr()].Fixed) {
		s.locate(l.phone())
	}
}

// checkFlow looks up a phone on UDP that has left a message unanswered. Its NAT may have given it another port or
// address, which only its next REGISTER shows.
func (s *step) checkFlow(l *leg) {
	if l.isPhone() && l.Flow.Transport == sip.UDP && !l.search.lost && !l.Guessed {
		l.search.checking = true
		s.locate(l.phone())
	}
}

// relocate takes a phone's present registrations. Another device of the same extension must never be taken
// for the end: it would answer 481, and so end the call.
func (s *step) relocate(l *leg, contacts []registrar.Contact) {
	i := slices.IndexFunc(contacts, func(c registrar.Contact) bool {
		if l.Device != "" {
			return c.Device == l.Device
		}
		return slices.Contains(c.Flows, l.Flow) || c.URI == l.Target && slices.ContainsFunc(c.Flows, func(f sip.Flow) bool {
			return f.Remote.Addr() == l.Flow.Remote.Addr()
		})
	})
	if i < 0 {
		return
	}
	if l.Device == "" {
		l.Device, s.out.SaveSoon = contacts[i].Device, s.out.SaveSoon || s.Admitted && !l.unconfirmed() // Its ACK brings a save.
	}
	l.Spare = slices.DeleteFunc(s.reachable(contacts[i].Flows), func(f sip.Flow) bool { return f == l.Flow })
	if l.search.looking {
		l.search.looking = false
		if s.takeSpare(l) || !l.Guessed && s.View.Reachable(l.Flow.Local.Addr()) {
			s.resend(l)
		}
	} else if l.search.checking {
		l.search.checking = false
		rebound := !slices.ContainsFunc(contacts[i].Flows, func(f sip.Flow) bool { return f.Remote == l.Flow.Remote })
		if rebound && s.takeSpare(l) {
			s.resend(l)
		}
	}
}

func (s *step) takeSpare(l *leg) bool {
	l.Spare = s.reachable(l.Spare)
	if len(l.Spare) == 0 {
		return false
	}
	flow := l.Spare[0]
	l.Spare = l.Spare[1:]
	s.useFlow(l, flow)
	return true
}

func (s *step) useFlow(l *leg, flow sip.Flow) {
	if l.In != nil && flow.Transport == sip.UDP && l.In.Flow.Transport == sip.UDP && flow.Remote == l.Flow.Remote {
		l.In.Flow.Local = flow.Local
	} else if l.In != nil {
		l.In.Flow = flow
	}
	s.out.SaveSoon = s.out.SaveSoon || s.Admitted && flow != l.Flow
	l.Flow, l.Guessed, l.search.at = flow, false, time.Time{}
}

// sendFromHome gives the end a flow from this server. A phone is looked for all the same, until it answers there.
func (s *step) sendFromHome(l *leg) {
	l.leaveProxy(l.Flow.Local.Addr())
	s.useFlow(l, sip.Flow{Transport: l.Flow.Transport, Local: s.Home, Remote: l.Flow.Remote})
	l.Guessed = l.isPhone()
}

// followPhone moves a phone to the flow of its latest request: it has reconnected, or its NAT has changed.
func (s *step) followPhone(l *leg, flow sip.Flow) {
	if !l.isPhone() || flow == l.Flow || l.Flow.Transport == sip.TLS && flow.Transport != sip.TLS {
		return
	}
	lost := l.search.lost
	s.useFlow(l, flow)
	if l.search = (search{}); lost {
		s.resendRequests(l)
	}
}

// leaveAddress finds another way to an end whose service address is no longer reachable.
func (s *step) leaveAddress(l *leg) {
	if l.Trunk != "" && s.takeTrunkFlow(l) || s.takeSpare(l) {
		return
	}
	if l.Flow.Transport == sip.UDP || l.Dial != "" {
		s.sendFromHome(l)
	} else {
		s.lose(l)
	}
}

// takeTrunkFlow keeps to the carrier's host that has the dialog, where it can.
func (s *step) takeTrunkFlow(l *leg) bool {
	flows := s.reachable(s.Trunks.Flows(l.Trunk))
	if len(flows) == 0 {
		return false
	}
	flow := flows[max(0, slices.IndexFunc(flows, func(f sip.Flow) bool { return f.Remote.Addr() == l.Flow.Remote.Addr() }))]
	if flow.Transport == sip.UDP && l.Flow.Transport == sip.UDP {
		flow.Remote = l.Flow.Remote
	}
	if trunk, _ := s.Directory.Trunk(l.Trunk); flow.Transport != sip.UDP {
		l.Dial = withoutPort(trunk.Host)
	}
	s.useFlow(l, flow)
	return true
}

func (s *step) flowFailed(flow sip.Flow) {
	for _, l := range s.Legs {
		if l.Flow != flow {
			continue
		}
		if l.In != nil && l.State == ringing {
			l.In.Severed = true
		}
		switch s.doubtAck(l); {
		case l.Out.first() && !l.isPhone() && !l.Out.Proceeding:
			if l.calling() {
				s.noResponse(l)
			}
			l.Out = nil
		case s.takeSpare(l) || l.Trunk != "" && l.Dial == "" && flow.Transport != sip.UDP && s.takeTrunkFlow(l):
			s.resend(l)
		default:
			s.lose(l)
		}
	}
}

func (s *step) lose(l *leg) {
	l.Life.Disconnect(s.Now)
	if l.search.lost = true; l.search.at.IsZero() {
		longest := quickSearch
		if l.search.spent > eagerSearch {
			longest = lastSearch
		}
		l.search.wait = min(max(2*l.search.wait, firstSearch), longest)
		l.search.at, l.search.spent = s.Now.Add(l.search.wait), l.search.spent+l.search.wait
	}
}

// mayReconnect reports whether a BYE or CANCEL that found no connection is worth another transaction. Without it
// the phone would stay in the call, or ring on, once it is back.
func (l *leg) mayReconnect() bool {
	return l.isPhone() && l.search.lost && l.Tries < int(reconnectTime/txn.Timeout)
}

func (s *step) tickSearch(l *leg) {
	if !s.expired(&l.search.at) || l.In == nil && l.Out == nil && len(l.Queue) == 0 && !s.ackAwaited(l) {
		return
	}
	if l.isPhone() {
		l.search.looking = true
		s.locate(l.phone())
		s.lose(l)
		return
	}
	if l.Trunk != "" {
		s.takeTrunkFlow(l)
	}
	s.resend(l)
}

// resend repeats whatever is in flight, on the leg's present flow. The time limits stay as they were.
func (s *step) resend(l *leg) {
	if l.In != nil {
		s.sendResponse(l)
	}
	s.resendRequests(l)
}

func (s *step) resendRequests(l *leg) {
	// The ACKs that went before a re-INVITE died with it.
	if s.ackAwaited(l) || l.Flow.Transport != sip.UDP && l.Out != nil && !l.Out.first() {
		l.Ack.Repeat = true
		s.repeatAcks(l)
	}
	// An INVITE that a later request has followed had its provisional response, and is not sent again.
	if out := l.Out; out != nil && !out.Unsent && (!out.Proceeding || !out.first() && out.Seq == l.Seq) {
		out.Insist(s.Now, l.Flow.Transport)
		s.sendInvite(l)
	}
	if l.requesting() {
		l.Queue[0].Insist(s.Now, l.Flow.Transport)
		s.sendRequest(l)
	}
}

// restartTimers gives what is in flight its full time again, since the wait so far was no fault of the end's.
func (s *step) restartTimers(l *leg) {
	restart := func(t *txn.Timer) {
		if !t.Expires.IsZero() {
			t.Expires = s.Now.Add(txn.Timeout)
		}
	}
	l.Life.Postpone(s.Now)
	if l.In != nil && !l.In.Expires.IsZero() {
		l.In.AwaitAck(s.Now)
	}
	if l.Out != nil {
		restart(&l.Out.Timer)
	}
	if len(l.Queue) > 0 {
		restart(&l.Queue[0].Timer)
	}
	if !l.Session.Due.IsZero() && !l.Session.Ours {
		l.Session.Due = latest(l.Session.Due, s.Now.Add(txn.Timeout))
	}
}

// followDialog points a carrier's flow at the next hop that its dialog names. A phone's requests keep to its
// flow, since that is the only way through its NAT; so do those of a carrier that names a private address.
func (s *step) followDialog(l *leg) {
	hop, ok := l.NextHop(l.Flow.Transport)
	if ok && !l.isPhone() && l.Flow.Transport == sip.UDP && scopeOf(hop.Addr()) == scopeOf(l.Flow.Remote.Addr()) && !s.inside(hop) {
		l.Flow.Remote = hop
	}
}

func scopeOf(ip netip.Addr) [3]bool {
	return [...]bool{ip.IsLoopback(), ip.IsPrivate(), ip.IsGlobalUnicast()}
}
