package holder

import (
	"net/netip"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	"stayline/internal/cluster/peer"
	"stayline/internal/server/part"
	"stayline/internal/sip"
)

// moveEvery paces addresses that go home: each has its connections to move.
const moveEvery = 2 * time.Second

// Connections moves an address's TCP and TLS connections between servers. The transport implements it.
type Connections interface {
	Movable(flow sip.Flow) bool
	// HeldUpSince returns the start of a stall in which a message of the given dialog and arrival may have waited, or zero.
	HeldUpSince(flow sip.Flow, callID string, at time.Time) time.Time
	// Count returns how many an address has.
	Count(ip netip.Addr) int
	// Leave calls done, on any goroutine, once any heir would find the last marks of the address's connections.
	Leave(ip netip.Addr, done func())
}

// Mover is the planned passing of an address with its connections. Their last marks go ahead of it, so that the audio
// waits for none of this. Addresses that work move one at a time.
type Mover struct {
	*part.Env
	addresses   *Addresses
	connections Connections
	invitations *Invitations

	departures map[netip.Addr]*departure
	lastLeft   Left
	sentHomeAt time.Time
	flaps      *Flaps
	// wereCutOff are the nodes whose ends fell silent, and that have not been steady since.
	wereCutOff map[ident.NodeName]bool
	// invites are the unanswered ones. Many phones give one up if a move cuts its flow, so such a move waits for a lull.
	invites    map[connectedCall]openInvite
	lateOffers map[callAt]lateOffer
}

type departure struct {
	ip          netip.Addr
	heir        ident.Incarnation
	connections int
}

// Left is when an address left, and with how many connections for its heir to adopt.
type Left struct {
	At          time.Time
	Connections int
}

// LastLeft is zero until an address has left with its connections.
func (m *Mover) LastLeft() Left { return m.lastLeft }

// NewMover returns the Mover of the given addresses. Where there are no sockets, connections is nil.
func NewMover(addresses *Addresses, connections Connections, flaps *Flaps) *Mover {
	return &Mover{
		Env: addresses.Env, addresses: addresses, connections: connections, departures: map[netip.Addr]*departure{}, invites: map[connectedCall]openInvite{},
		wereCutOff: map[ident.NodeName]bool{}, lateOffers: map[callAt]lateOffer{}, flaps: flaps,
	}
}

// NoteView must be given each view, since a node's next incarnation does not say that the last was cut off.
func (m *Mover) NoteView() {
	m.flaps.note(m.View, m.Now())
	for _, server := range m.View.SortedServers() {
		if server.Ends.Silent() {
			m.wereCutOff[server.Name] = true
		} else if server.Standing == cluster.Steady {
			delete(m.wereCutOff, server.Name)
		}
	}
}

// SendHome gives inherited addresses back to the servers that brought them. With keepWorking, it gives only those that
// serve nobody here.
func (m *Mover) SendHome(keepWorking bool) {
	home := func(address cluster.Address) ident.Incarnation {
		inc, _ := m.Plan.Home(address)
		untried := m.View.Servers[inc].Standing == cluster.OnProbation && m.wereCutOff[address.Home]
		if untried && !address.Fixed && m.View.Servers[m.Self].Standing == cluster.OnProbation { // The plan ranks the two alike.
			return 0
		}
		return inc
	}
	ready := func(ip netip.Addr) bool {
		rests := m.flaps.mustRest(m.View.Addresses[ip], m.Now().Add(-m.addresses.Move.FlapWindow))
		return !keepWorking && m.Now().Sub(m.sentHomeAt) >= moveEvery && !rests && m.Lull(ip)
	}
	if m.MoveOne(home, ready) {
		m.sentHomeAt = m.Now()
	}
}

// MoveOne hands over the first address that has another heir and is ready, and reports whether there was one.
// A fixed address that is away from home serves nobody, and waits for nothing.
func (m *Mover) MoveOne(heirOf func(cluster.Address) ident.Incarnation, ready func(netip.Addr) bool) (moved bool) {
	for _, ip := range m.addresses.sorted() {
		address := m.View.Addresses[ip]
		switch heir := heirOf(address); {
		case heir == 0 || heir == m.Self:
		case !m.View.Reachable(ip):
			m.addresses.give(address, heir)
		case m.invitations.precede(address, heir): // The network moves several in the time of one.
			if ready(ip) {
				m.invitations.invite(address, heir)
			}
		case !moved && ready(ip):
			if moved = true; len(m.departures) == 0 {
				m.handAddress(address, heir)
			}
		}
	}
	return moved
}

// GiveUp hands over a held address that is not served here. Its calls are silent, so it waits for no other.
func (m *Mover) GiveUp(ip netip.Addr, heir ident.Incarnation, refusals int) {
	m.addresses.refused[ip] = refusals
	m.handAddress(m.View.Addresses[ip], heir)
}

// handAddress gives an address to a live server, unless it is on its way already.
func (m *Mover) handAddress(address cluster.Address, heir ident.Incarnation) {
	if m.departures[address.IP] != nil {
		return
	}
	if m.connections == nil || address.Fixed {
		m.addresses.give(address, heir)
		return
	}
	m.addresses.beginHandover(address.IP)
	d := &departure{ip: address.IP, heir: heir, connections: m.connections.Count(address.IP)}
	m.departures[d.ip] = d
	m.connections.Leave(d.ip, func() { m.Loop.Post(func() { m.depart(d) }) })
}

// justGave reports whether this server is the address's last holder.
func (a *Addresses) justGave(ip netip.Addr) bool {
	return a.given[ip] != 0 && a.View.Addresses[ip].Epoch <= a.given[ip]+1 && !a.Holds(ip)
}

// Shipped gives a server of the base level the receipt for which it waits. Its connections go on from their marks.
func (m *Mover) Shipped(from ident.Incarnation, shipment peer.Shipment) {
	m.SendPeer(from, peer.Message{Shipment: &peer.Shipment{Ticket: shipment.Ticket}})
}

// depart gives the address away whatever has become of its heir, since its connections are gone from here.
func (m *Mover) depart(d *departure) {
	if m.departures[d.ip] != d {
		return
	}
	m.lastLeft = Left{m.Now(), d.connections}
	if delete(m.departures, d.ip); !m.View.Live(d.heir) {
		d.heir = m.Plan.Holder(d.ip)
	}
	if m.addresses.Holds(d.ip) {
		m.addresses.give(m.View.Addresses[d.ip], d.heir)
	}
}

// awaitsHeir reports whether an order is for a connection that has been left, or would draw an answer that the move holds up.
func (m *Mover) awaitsHeir(order peer.ToHolder) bool {
	return m.departures[order.IP] != nil && order.Send != nil && (order.Send.Flow.Transport.Reliable() || m.makesOffer(order.Send))
}

// cutByMove reports whether a flow would break if its address were handed over now.
func (m *Mover) cutByMove(flow sip.Flow) bool {
	return m.View.Addresses[flow.Local.Addr()].Fixed ||
		flow.Transport.Reliable() && (m.connections == nil || !m.connections.Movable(flow))
}

// HeldUpSince is that of Connections, for any flow.
func (m *Mover) HeldUpSince(flow sip.Flow, callID string, at time.Time) time.Time {
	if m.connections == nil || flow.Transport == sip.UDP {
		return time.Time{}
	}
	return m.connections.HeldUpSince(flow, callID, at)
}
