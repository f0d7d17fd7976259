package leg

import (
	"net/netip"
	"slices"
	"time"

	"stayline/internal/base/inet"
	"stayline/internal/call/path"
	"stayline/internal/cluster"
	"stayline/internal/sip"
	"stayline/internal/sip/registrar"
	"stayline/internal/sip/txn"
)

// Route moves a leg from one flow to another, as its Path chooses them, and repeats there what was in flight.
type Route struct{ Side }

// FindDevice looks up a caller's registration, if its flow is one that a takeover would not bring back.
func (s Route) FindDevice() {
	if s.IsPhone() && s.Path.Device == "" && s.State != Clearing && (!s.datagrams() || s.View.Addresses[s.Path.Flow.Local.Addr()].Fixed) {
		s.Locate(s.Phone())
	}
}

// check is for an end that has left a message unanswered.
func (s Route) check() {
	if s.IsPhone() && s.Path.Check(s.Now) {
		s.Locate(s.Phone())
	}
}

// Located takes the phone's present registrations.
func (s Route) Located(contacts []registrar.Contact) {
	device := s.Path.Device
	finding := s.Path.Update(s.View, contacts, s.Target)
	if device != s.Path.Device && !s.Unconfirmed() { // Its ACK brings a save.
		s.Note(Learnt)
	}
	if finding != path.Nothing && s.takeSpare() || finding == path.Returned && !s.Path.Guessed && s.View.Reachable(s.Path.Flow.Local.Addr()) {
		s.resend()
	}
}

// FlowFailed says that a message found no connection on the leg's flow. Untaken is that message, if it is known not to have left.
func (s Route) FlowFailed(untaken []byte) {
	if s.In != nil && s.State == Ringing {
		s.In.Connection = max(s.In.Connection, Severed)
	}
	switch s.Ack.doubt(s.Side); {
	case s.Out.first() && !s.IsPhone() && !s.Out.Proceeding:
		if s.Calling() {
			noResponse(s.Side)
		}
		s.Out = nil
	case s.hasHop() && s.takeNextWay(), s.takeSpare(),
		!s.hasHop() && s.Trunk != "" && s.Path.Dial == "" && !s.datagrams() && s.takeTrunkFlow():
		s.Queue.takeBack(s.Side, untaken)
		s.resend()
	default:
		s.Queue.holdBack(s.Side, untaken)
		s.lose()
	}
}

func (s Route) lose() {
	s.Life.Disconnect(s.Now)
	s.Path.Lose(s.Now)
}

func (s Route) use(flow sip.Flow) {
	if in := s.In; in != nil && flow.Transport == sip.UDP && in.Flow.Transport == sip.UDP && flow.Remote == s.Path.Flow.Remote {
		in.Flow.Local = flow.Local
	} else if in != nil {
		in.Flow = flow
	}
	if flow.Local.Addr() != s.Path.Flow.Local.Addr() {
		s.dropName()
	}
	if flow != s.Path.Flow {
		s.Life.Sever()
		s.Note(Learnt)
	}
	s.Path.Use(flow)
}

// dropName is for a dialog that leaves its address. On TLS a carrier checks our certificate against the name.
func (s Route) dropName() {
	if from := s.Path.Flow; s.View.Addresses[from.Local.Addr()].Fixed && !from.Transport.Secure() && s.TrunkOf(s.Leg).ContactHost != "" {
		s.Path.Naming = path.Unnamed
	}
}

// restoreName follows the refusal of a re-INVITE, and reports whether that may have been for the address in its Contact.
func (s Route) restoreName() bool {
	blamed := s.Path.Naming == path.Unnamed && (s.Path.StaleContact || s.Path.Left.IsValid() || s.redirected())
	if blamed {
		s.Path.Naming = path.NameRequired
	}
	return blamed
}

// mayBeCutOff reports whether a carrier answers no probe from a fixed address. A server with few ends there cannot tell that from
// a cut of its own uplink.
func (s Route) mayBeCutOff() bool {
	hosts := s.View.Trunks[s.Trunk].Hosts
	return s.View.Addresses[s.Path.Flow.Local.Addr()].Fixed && len(hosts) > 0 &&
		!slices.ContainsFunc(hosts, func(host cluster.TrunkHost) bool { return host.Health != cluster.HostDown })
}

// safe drops the flows that would expose the leg's keys.
func (s Route) safe(flows []sip.Flow) []sip.Flow {
	if !s.keepsToTLS() {
		return flows
	}
	return slices.DeleteFunc(slices.Clone(flows), func(f sip.Flow) bool { return !f.Transport.Secure() })
}

// hasSpare reports whether the leg could go on if the flow failed.
func (s Route) hasSpare(flow sip.Flow) bool {
	return flow == s.Path.Flow && len(s.Path.Spare) > 0 && len(path.Reachable(s.View, s.safe(s.Path.Spare))) > 0
}

func (s Route) takeSpare() bool {
	s.Path.Spare = s.safe(s.Path.Spare)
	flow, found := s.Path.TakeSpare(s.View)
	if found {
		s.use(flow)
	}
	return found
}

// trunkWay leads from the trunk's address to the host that is nearest to the given one. A host keeps its dialogs even if it
// takes no new calls, unless it is lost and they name only the trunk (RFC 3263 §4.3).
func (s Route) trunkWay(near netip.AddrPort) (way path.Way, found bool) {
	from := path.Path{Flow: sip.Flow{Transport: s.Path.Flow.Transport, Remote: near}}
	flows := s.Trunks.Flows(s.Trunk)
	if _, known := s.View.Trunks[s.Trunk]; len(flows) == 0 && known && !s.TrunkMoves(s.Trunk) {
		flows = s.hosts()
	}
	flows = slices.DeleteFunc(slices.Clone(flows), func(f sip.Flow) bool { return !inet.SameFamily(f.Local.Addr(), near.Addr()) })
	if way.Flow, found = from.Among(s.safe(path.Reachable(s.View, flows))); !found || way.Flow.Transport == sip.UDP {
		return way, found
	}
	if host := s.Path.Host; host.Addr() == near.Addr() && (!s.Path.Lost() || !s.namesTrunk(&s.Dialog)) {
		way.Flow.Remote = host
	}
	way.Dial = sip.WithoutPort(s.TrunkOf(s.Leg).Host)
	return way, true
}

// takeTrunkFlow moves the leg to its trunk's address, if that has one.
func (s Route) takeTrunkFlow() bool {
	way, found := s.trunkWay(s.Path.Flow.Remote)
	if !found {
		return false
	}
	if pin := way.Flow.Local.Addr(); s.hasHop() {
		if way = s.way(); way.Dial == "" {
			way = s.wayTo(&s.Dialog, s.Path.Hop)
		}
		way.Flow.Local = netip.AddrPortFrom(pin, way.Flow.Local.Port())
	}
	s.Path.OffPin = false
	s.take(way)
	return true
}

// returnToPin is for a leg that left a lost address before its trunk had a new one. A carrier may take requests only
// from there. One that has accepted a re-INVITE from elsewhere is spared another, and moves with its next or its BYE.
func (s Route) returnToPin() {
	if !s.Path.OffPin || s.Out.first() || s.State == Up && !s.Reinvite.Wanted && !s.offers().outdated() {
		return
	}
	// A request in flight has its time for a response, unless it has had to be repeated.
	if s.Out != nil && (s.Out.Proceeding || s.Out.Interval <= txn.T1) || s.Queue.inFlight() && s.Queue.head().Interval <= txn.T1 {
		return
	}
	before := s.Path.Flow
	if way, found := s.trunkWay(before.Remote); found && !s.View.Leaving(way.Flow.Local.Addr()) && s.takeTrunkFlow() && s.Path.Flow != before {
		s.Ack.Repeat, s.Reinvite.Refusals = true, 0
		s.resendRequests()
	}
}

// sendFromHome gives the end a flow from this server. A phone is looked for all the same, until it answers there.
func (s Route) sendFromHome() {
	old := s.Path.Flow
	home := s.home()
	if old.Transport.Secure() {
		home = netip.AddrPortFrom(home.Addr(), old.Local.Port())
	}
	s.use(sip.Flow{Transport: old.Transport, Local: home, Remote: old.Remote})
	s.Path.OffPin = s.Trunk != ""
	if s.Path.Guessed = s.IsPhone(); s.Path.Guessed {
		s.Path.Proxy.Leave(old.Local.Addr())
	}
}

// leaveAddress finds another way to an end whose service address is no longer reachable.
func (s Route) leaveAddress() {
	switch {
	case s.Trunk != "" && s.takeTrunkFlow() || s.takeSpare():
	case s.datagrams() || s.Path.Dial != "":
		s.sendFromHome()
	default:
		s.lose()
	}
}

// followPhone moves a phone to the flow of its latest request: it has reconnected, or its NAT has changed.
func (s Route) followPhone(flow sip.Flow) {
	if old := s.Path.Flow; !s.IsPhone() || flow == old || old.Transport.Secure() && !flow.Transport.Secure() {
		return
	}
	lost := s.Path.Lost()
	s.use(flow)
	if s.Path.Found(); lost {
		s.resendRequests()
	}
}

// followAnswer is for a phone that repeats its 200, and so lacks our ACK. Its NAT may have given it another port or address
// since our INVITE.
func (s Route) followAnswer(flow sip.Flow) {
	if s.datagrams() && flow.Transport == sip.UDP && flow.Local == s.Path.Flow.Local {
		s.followPhone(flow)
	}
}

// tick looks for a lost end again, while there is something to send it.
func (s Route) tick() {
	s.askResolver()
	s.leaveEntry()
	s.returnToPin()
	if s.Path.Proxy.CheckDue(s.Now, s.State == Up && s.Replacement.ByInvite && s.Path.Proxy.Gone(s.View)) {
		s.Reinvite.Wanted = true
	}
	if !s.Path.LookDue(s.Now) || s.In == nil && s.Out == nil && len(s.Queue) == 0 && !s.Ack.awaited(s.Now) {
		return
	}
	if s.IsPhone() {
		s.Path.Look()
		s.Locate(s.Phone())
		s.lose()
		return
	}
	if s.hasHop() {
		s.take(s.wayTo(&s.Dialog, s.Path.Hop))
	}
	if s.Trunk != "" {
		s.takeTrunkFlow()
	}
	if !s.View.Reachable(s.Path.Flow.Local.Addr()) {
		s.lose() // Its trunk is still moving, and no failure is reported from an address that is gone.
	}
	s.resend()
}

// resend repeats whatever is in flight, on the present flow. The time limits stay as they were.
func (s Route) resend() {
	if s.In != nil {
		s.In.send(s.Side)
	}
	s.resendRequests()
}

func (s Route) resendRequests() {
	out, transport := s.Out, s.Path.Flow.Transport
	// The ACKs that went before a re-INVITE died with it.
	if s.Ack.awaited(s.Now) || !s.datagrams() && out != nil && !out.first() {
		s.Ack.Repeat = true
		s.Ack.repeat(s.Side)
	}
	// An INVITE that a later request has followed had its provisional response, and is not sent again.
	if out != nil && !out.Unsent() && (!out.Proceeding || !out.first() && out.Seq == s.Seq) {
		out.Insist(s.Now, transport)
		out.send(s.Side)
	}
	if r := s.Queue.head(); s.Queue.inFlight() && !r.Digit.putOff(s.Side, &r.Client) {
		r.Insist(s.Now, transport)
		r.send(s.Side)
	}
}

// A drain with fixed addresses takes its addresses with it. While they still work, each end on them is moved off.

// freshCall is the age up to which a call leaves without a turn. Such calls come no faster than the carrier makes them,
// and their turns would keep the address for ever.
const freshCall = 2 * time.Second

// mayLeave reports whether the end should be moved off a leaving address now.
func (s Route) mayLeave() bool {
	return s.State == Up && !s.Session.RefusesChange && !s.View.Leaving(s.home().Addr())
}

func (s Route) leaving() bool { return s.View.Leaving(s.Path.Flow.Local.Addr()) && s.mayLeave() }

// redirected reports whether our Contact names this server in place of the flow's address. The re-INVITE itself
// keeps to the old flow, which a NAT admits.
func (s Route) redirected() bool { return s.datagrams() && s.leaving() }

// followRedirection is for an end that has accepted such a re-INVITE.
func (s Route) followRedirection() {
	if s.redirected() {
		s.sendFromHome()
		s.Life.Reroute()
	}
}

func (s Route) settleLeaving() {
	if s.Out != nil || s.Queue.inFlight() || s.Audio.needsOnward(s.Side) { // A request on the new flow could overtake one on the old.
		return
	}
	from := s.Path.Flow.Local
	if s.leaving() {
		s.Path.Spare = slices.DeleteFunc(s.Path.Spare, func(f sip.Flow) bool { return s.View.Leaving(f.Local.Addr()) })
		if !s.takeSpare() && s.Trunk != "" {
			s.takeTrunkFlow()
		}
	}
	if in := s.In; in != nil && in.Accepted() && !s.Session.Remote.Known() && s.Path.Flow.Local != from {
		// The ACK with the answer goes to the address that we have left, and nothing would tell us if that were lost.
		in.AckInDoubt, in.grace = true, s.Now.Add(ackGrace)
	}
	moved := s.Path.Flow.Local != from
	if moved {
		s.Path.Left = from.Addr()
	}
	switch {
	case !moved && (!s.Audio.Onward.IsValid() || !s.mayLeave()) && !s.redirected():
	case s.Now.Sub(s.Life.Answer.Given) < freshCall:
		s.Reinvite.Wanted = true
	case !s.Reinvite.Wanted:
		s.offers().want(0)
	case moved || s.Audio.Onward.IsValid():
		s.keepLeaving(s.Reinvite.Turn) // It may have taken that before the drain.
	}
}

// keepLeaving has the addresses that the end is being moved off stay until its carrier's turn.
func (s Route) keepLeaving(turn time.Time) {
	if !turn.After(s.Now) || !s.mayLeave() {
		return
	}
	for _, ip := range []netip.Addr{s.Audio.Anchor.Addr(), s.Path.Flow.Local.Addr(), s.Path.Left} {
		if stay := (Stay{ip, turn.Sub(s.Now)}); s.View.Leaving(ip) && !slices.Contains(s.Stays, stay) {
			s.Stays = append(s.Stays, stay)
		}
	}
}
