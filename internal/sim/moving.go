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
