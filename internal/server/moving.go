package server

import (
	"net/netip"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	"stayline/internal/cluster/peer"
	"stayline/internal/sip"
)

const (
	// moveEvery paces addresses that go home: each has its connections to move.
	moveEvery = 2 * time.Second
	// unpackTime is how long an address waits for its heir to have the connections. What is missing then is reset.
	unpackTime = time.Second
	// shipmentSize is where a shipment is cut, so that with its last parcel it still fits one message.
	shipmentSize = 32 << 10
)

// Connections moves an address's TCP and TLS connections between servers. The transport implements it.
type Connections interface {
	Movable(flow sip.Flow) bool
	Pack(ip netip.Addr, done func(parcels [][]byte))
	Unpack(parcels [][]byte, done func())
}

// moving is the planned passing of an address with its connections. They go ahead of it, so that no segment
// reaches the heir before its socket, and the audio waits for none of this. One address moves at a time.
type moving struct {
	departure  *departure
	sentHomeAt time.Time
}

type departure struct {
	ip          netip.Addr
	heir        ident.Incarnation
	ticket      uint64
	unconfirmed int
}

// sendHome gives inherited addresses back to the servers that brought them.
func (s *Server) sendHome() {
	if s.leaseSince.IsZero() || len(s.lost) > 0 {
		return
	}
	home := func(address cluster.Address) ident.Incarnation {
		inc, _ := s.plan.Home(address)
		return inc
	}
	if s.moveOne(home, func(ip netip.Addr) bool { return s.now().Sub(s.sentHomeAt) >= moveEvery && s.lull(ip) }) {
		s.sentHomeAt = s.now()
	}
}

// moveOne hands over the first address that has another heir and is ready, and reports whether there was one.
// A fixed address that is away from home serves nobody, and waits for nothing.
func (s *Server) moveOne(heirOf func(cluster.Address) ident.Incarnation, ready func(netip.Addr) bool) (moved bool) {
	for _, ip := range s.heldAddresses() {
		address := s.view.Addresses[ip]
		switch heir := heirOf(address); {
		case heir == 0 || heir == s.self:
		case !s.view.Reachable(ip):
			s.giveAddress(address, heir)
		case !moved && ready(ip):
			s.handAddress(address, heir)
			moved = true
		}
	}
	return moved
}

// handAddress gives an address to a live server, unless another is on its way.
func (s *Server) handAddress(address cluster.Address, heir ident.Incarnation) {
	if s.departure != nil {
		return
	}
	if s.cfg.Connections == nil || address.Fixed {
		s.giveAddress(address, heir)
		return
	}
	s.tickets++
	d := &departure{ip: address.IP, heir: heir, ticket: s.tickets}
	s.departure = d
	s.cfg.Connections.Pack(d.ip, func(parcels [][]byte) {
		s.cfg.Loop.Post(func() { s.ship(d, parcels) })
	})
}

func (s *Server) ship(d *departure, parcels [][]byte) {
	start, size := 0, 0
	for i, parcel := range parcels {
		if size += len(parcel); size >= shipmentSize || i == len(parcels)-1 {
			s.cfg.SendPeer(d.heir, peer.Message{Shipment: &peer.Shipment{Ticket: d.ticket, Parcels: parcels[start : i+1]}})
			d.unconfirmed++
			start, size = i+1, 0
		}
	}
	if d.unconfirmed == 0 {
		s.depart(d)
	} else {
		s.cfg.Loop.After(unpackTime, func() { s.depart(d) })
	}
}

// shipped takes a shipment, or the receipt for one.
func (s *Server) shipped(from ident.Incarnation, shipment peer.Shipment) {
	if len(shipment.Parcels) > 0 {
		s.cfg.Connections.Unpack(shipment.Parcels, func() {
			s.cfg.Loop.Post(func() { s.cfg.SendPeer(from, peer.Message{Shipment: &peer.Shipment{Ticket: shipment.Ticket}}) })
		})
	} else if d := s.departure; d != nil && d.ticket == shipment.Ticket {
		if d.unconfirmed--; d.unconfirmed == 0 {
			s.depart(d)
		}
	}
}

// depart gives the address away whatever has become of its heir, since its connections are gone from here.
func (s *Server) depart(d *departure) {
	if s.departure != d {
		return
	}
	if s.departure = nil; !s.view.Live(d.heir) {
		d.heir = s.plan.Holder(d.ip)
	}
	if s.holds(d.ip) {
		s.giveAddress(s.view.Addresses[d.ip], d.heir)
	}
}

// awaitsHeir reports whether an order is for a connection that has been packed.
func (s *Server) awaitsHeir(order peer.ToHolder) bool {
	return s.departure != nil && s.departure.ip == order.IP && order.Send != nil && order.Send.Flow.Transport != sip.UDP
}

// cutByMove reports whether a flow would break if its address were handed over now.
func (s *Server) cutByMove(flow sip.Flow) bool {
	return s.view.Addresses[flow.Local.Addr()].Fixed ||
		flow.Transport != sip.UDP && (s.cfg.Connections == nil || !s.cfg.Connections.Movable(flow))
}
