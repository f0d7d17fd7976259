package leg

import (
	"cmp"
	"net/netip"
	"slices"
	"strings"

	"stayline/internal/call/path"
	"stayline/internal/sip"
	"stayline/internal/sip/dialog"
	"stayline/internal/sip/txn"
)

// A carrier's requests go to the next hop that its dialog names (RFC 3261 §12.2.1.1). A phone's keep to its flow,
// since that is the only way through its NAT; so do those of a carrier that names a private address.

// followDialog is for a dialog that is new, or has a new target. Our first INVITE keeps its flow until it is answered.
func (s Route) followDialog() {
	if s.Out.first() {
		return
	}
	p := &s.Path
	if !p.Host.IsValid() && !s.datagrams() {
		p.Host = s.hostAt(p.Flow.Remote)
	}
	switch remote, ok := s.hopOf(&s.Dialog); {
	case s.datagrams():
		if ok && s.needsConnection(&s.Dialog, remote) {
			p.Hop = remote
			s.leaveEntry()
		} else if ok {
			p.Flow.Remote, p.Hop = remote, netip.AddrPort{}
		}
	case !ok || remote != p.Hop && s.knownWayTo(remote):
		p.Hop = netip.AddrPort{}
	case remote != p.Hop:
		p.Hop, p.Entry = remote, path.Way{}
		s.leaveEntry()
	}
}

// hopOf returns the address of a dialog's next hop, if it is known and may be used. It has a new name looked up.
func (s Route) hopOf(d *dialog.Dialog) (netip.AddrPort, bool) {
	hop, flow := d.NextHop(), s.Path.Flow
	if s.IsPhone() || hop.Host == "" || !s.datagrams() && flow.Transport.Secure() != hop.Secure() {
		return netip.AddrPort{}, false
	}
	host, lookup := hop.Address(s.transportTo(hop)), &s.Path.Lookup
	if s.datagrams() && sip.ParseTransport(hop.Transport) != sip.TCP {
		host.Transport = sip.UDP // An end on UDP stays there, whatever its trunk's transport.
	}
	if remote, literal := host.Transport.Literal(host.Name); literal {
		return remote, s.mayUse(remote)
	}
	if s.onHost(flow.Remote.Addr()) && s.namesTrunk(d) {
		return netip.AddrPort{}, false // Of the trunk's own hosts, this one has the dialog.
	}
	if lookup.Host() != host {
		*lookup = path.Lookup{Name: host.Name, Transport: host.Transport, Pending: true}
		s.askResolver()
	}
	return lookup.Remote, lookup.Remote.IsValid()
}

func (s Route) namesTrunk(d *dialog.Dialog) bool {
	return strings.EqualFold(d.NextHop().Address(sip.UDP).Name, s.TrunkOf(s.Leg).Host)
}

// needsConnection reports whether a hop beyond the end that we reach by UDP asks for TCP.
func (s Route) needsConnection(d *dialog.Dialog, remote netip.AddrPort) bool {
	return sip.ParseTransport(d.NextHop().Transport) == sip.TCP && remote != s.Path.Flow.Remote
}

func (s Route) mayUse(remote netip.AddrPort) bool {
	return scopeOf(remote.Addr()) == scopeOf(s.Path.Flow.Remote.Addr()) && !inside(s.View, remote)
}

func scopeOf(ip netip.Addr) [4]bool {
	return [...]bool{ip.Is6(), ip.IsLoopback(), sip.BehindNAT(ip), ip.IsGlobalUnicast()}
}

func (s Route) askResolver() {
	if s.Path.Lookup.Due(s.Now) {
		s.Hosts = append(s.Hosts, s.Path.Lookup.Host())
	}
}

// Resolved takes the addresses of a name, and sends what has waited for them. Of several, the one in use is kept.
func (s Route) Resolved(host sip.Host, remotes []netip.AddrPort) {
	lookup, before := &s.Path.Lookup, s.Path.Flow
	remotes = slices.DeleteFunc(slices.Clone(remotes), func(r netip.AddrPort) bool { return !s.mayUse(r) })
	if lookup.Host() != host || !lookup.Pending && (lookup.Remote.IsValid() || len(remotes) == 0) {
		return
	}
	if lookup.Pending = false; len(remotes) > 0 {
		sameHost := slices.IndexFunc(remotes, func(r netip.AddrPort) bool { return r.Addr() == before.Remote.Addr() })
		lookup.Remote = remotes[max(0, sameHost, slices.Index(remotes, before.Remote))]
	}
	s.Note(Learnt)
	if s.followDialog(); s.Path.Flow != before && s.Ack.Seq != 0 {
		s.Ack.send(s.Side, s.Ack.Seq)
	}
	s.resendRequests()
}

// earlyWay returns the way for a request in an early dialog of our first INVITE. Each fork has its own. Nothing tells
// us if no connection can be opened there, so later copies follow the INVITE.
func (s Route) earlyWay(d *dialog.Dialog) path.Way {
	way := s.way()
	switch remote, ok := s.hopOf(d); {
	case !ok:
	case s.datagrams() && !s.needsConnection(d, remote):
		way.Flow.Remote = remote
	case (s.datagrams() || remote.Addr() != way.Flow.Remote.Addr()) && (!s.Queue.inFlight() || s.Queue.head().Interval < txn.T2):
		way = s.wayTo(d, remote)
	}
	return way
}

// The rest is for an end on TCP or TLS. It keeps the connection on which its dialog began while that works and leads
// to the next hop's machine.

func (s Route) way() path.Way { return path.Way{Flow: s.Path.Flow, Dial: s.Path.Dial} }

func (s Route) take(way path.Way) {
	s.Path.Dial = way.Dial
	s.use(way.Flow)
}

func (s Route) hosts() []sip.Flow {
	if s.Trunk == "" {
		return nil
	}
	return s.Trunks.AllFlows(s.Trunk)
}

// hostAt returns the trunk's host on the given machine, if it has one, and with the given port if it can.
func (s Route) hostAt(remote netip.AddrPort) (host netip.AddrPort) {
	for _, f := range s.hosts() {
		if f.Remote == remote || !host.IsValid() && f.Remote.Addr() == remote.Addr() {
			host = f.Remote
		}
	}
	return host
}

func (s Route) onHost(ip netip.Addr) bool {
	return ip == s.Path.Host.Addr() || s.hostAt(netip.AddrPortFrom(ip, 0)).IsValid()
}

// knownWayTo reports whether the hop is on the flow's own machine, on which we know a port that takes connections.
// A Contact there may have no more than the port from which the end connected.
func (s Route) knownWayTo(hop netip.AddrPort) bool {
	remote := s.Path.Flow.Remote
	return hop.Addr() == remote.Addr() && (s.Path.Dial != "" || hop == remote && s.onHost(hop.Addr()) ||
		slices.ContainsFunc(s.hosts(), func(f sip.Flow) bool { return f.Remote == hop }))
}

// transportTo returns the transport by which a hop is reached. TLS is neither left nor taken up.
func (s Route) transportTo(hop dialog.Hop) sip.Transport {
	if now := s.Path.Flow.Transport; now.Secure() || s.Trunk == "" && hop.Transport == "" {
		return now
	}
	return min(sip.ParseTransport(cmp.Or(hop.Transport, s.TrunkOf(s.Leg).Transport)), sip.TCP)
}

// wayTo returns a way to a dialog's next hop. A certificate there must be for its name or, if it has none, for the
// host that we would otherwise call.
func (s Route) wayTo(d *dialog.Dialog, remote netip.AddrPort) path.Way {
	hop, trunk, flow := d.NextHop(), s.TrunkOf(s.Leg), s.Path.Flow
	flow.Transport = s.transportTo(hop)
	if !s.View.Reachable(flow.Local.Addr()) {
		flow.Local = netip.AddrPortFrom(s.home().Addr(), flow.Local.Port())
	}
	way := path.Way{Flow: sip.Flow{Transport: flow.Transport, Local: flow.Local, Remote: remote}, Dial: hop.Host}
	if _, literal := flow.Transport.Literal(hop.Host); flow.Transport == sip.UDP {
		way.Dial = ""
	} else if literal {
		way.Dial = cmp.Or(sip.WithoutPort(trunk.Host), s.Path.Dial, hop.Host)
	}
	return way
}

// hasHop reports whether a new connection should go to Path.Hop. The responses to a proxy go back to that proxy.
func (s Route) hasHop() bool {
	p := &s.Path
	return p.Hop.IsValid() && !s.datagrams() && (s.In == nil || p.Hop.Addr() == s.In.Flow.Remote.Addr() || p.Entry.Flow.Remote.IsValid())
}

// leaveEntry moves the leg, once, from a proxy that has not stayed in the dialog.
func (s Route) leaveEntry() {
	if p := &s.Path; p.Hop.IsValid() && s.In == nil && (s.datagrams() || p.Hop.Addr() != p.Flow.Remote.Addr()) && !p.Entry.Flow.Remote.IsValid() {
		p.Entry = s.way()
		s.take(s.wayTo(&s.Dialog, p.Hop))
	}
}

// takeNextWay follows the failure of a connection: the next hop is tried, then the connection on which the dialog began,
// and then the trunk's host, but only if the dialog passed through one. Any other would end the call with 481.
func (s Route) takeNextWay() bool {
	p := &s.Path
	ways := []path.Way{s.wayTo(&s.Dialog, p.Hop)}
	if s.View.Reachable(p.Entry.Flow.Local.Addr()) {
		ways = append(ways, p.Entry)
	}
	if origin := cmp.Or(p.Entry.Flow.Remote, p.Hop); s.onHost(origin.Addr()) {
		if host, found := s.trunkWay(origin); found && !slices.Contains(ways, host) {
			ways = append(ways, host)
		}
	}
	next := slices.Index(ways, s.way()) + 1
	if next < len(ways) {
		s.take(ways[next])
	}
	return next < len(ways)
}
