package sim

import (
	"maps"
	"net/netip"
	"slices"

	"stayline/internal/server/holder"
	"stayline/internal/sip"
)

// mover is holder.Connections for one incarnation. A parcel is the phone's address, with its port.
type mover struct{ in *incarnation }

func (in *incarnation) movingConnections() holder.Connections {
	if !in.world.plan.Moving {
		return nil
	}
	return mover{in}
}

func (mover) Movable(sip.Flow) bool { return true }

func (m mover) Pack(ip netip.Addr, done func(parcels [][]byte)) {
	var parcels [][]byte
	m.in.world.judge.noteUnserved(ip)
	for _, flow := range slices.SortedFunc(maps.Keys(m.in.connections), func(a, b sip.Flow) int { return a.Remote.Compare(b.Remote) }) {
		if flow.Local.Addr() == ip {
			m.in.connections[flow].packedBy = m.in
			delete(m.in.connections, flow)
			parcels = append(parcels, []byte(flow.Remote.String()))
		}
	}
	done(parcels)
}

func (m mover) Unpack(parcels [][]byte, done func()) {
	for _, s := range m.in.world.street.streams {
		c := s.current
		if c != nil && slices.ContainsFunc(parcels, func(parcel []byte) bool { return string(parcel) == c.flow.Remote.String() }) {
			c.holder, m.in.connections[c.flow] = m.in, c
		}
	}
	done()
}

// repeatUnanswered does what the transport does when it begins to serve the connections that came with an address.
func (in *incarnation) repeatUnanswered(ip netip.Addr) {
	for _, s := range in.world.street.streams {
		if c := s.current; c != nil && c.flow.Local.Addr() == ip && c.packedBy != nil && in.connections[c.flow] == c {
			for _, request := range slices.Clone(c.unanswered) {
				in.receive(request, c.flow)
			}
		}
	}
}

func sameTransaction(a, b []byte) bool {
	x, xErr := sip.Parse(a)
	y, yErr := sip.Parse(b)
	return xErr == nil && yErr == nil && *x.CallID() == *y.CallID() && *x.CSeq() == *y.CSeq()
}
