package sim

import (
	"maps"
	"net/netip"
	"slices"
	"time"

	"stayline/internal/server/holder"
	"stayline/internal/sip"
)

// mover is holder.Connections for one incarnation.
type mover struct{ in *incarnation }

func (in *incarnation) movingConnections() holder.Connections {
	if !in.world.plan.Moving {
		return nil
	}
	return mover{in}
}

func (mover) Movable(sip.Flow) bool { return true }

func (m mover) Count(netip.Addr) int { return m.in.world.plan.Connections }

// HeldUpSince is zero, since only a server's fault stalls a simulated connection.
func (mover) HeldUpSince(sip.Flow, string, time.Time) time.Time { return time.Time{} }

func (m mover) Leave(ip netip.Addr, done func()) {
	m.in.world.judge.noteUnserved(ip)
	for _, flow := range slices.SortedFunc(maps.Keys(m.in.connections), func(a, b sip.Flow) int { return a.Remote.Compare(b.Remote) }) {
		if flow.Local.Addr() == ip {
			m.in.connections[flow].packedBy = m.in
			delete(m.in.connections, flow)
		}
	}
	done()
}

// adopt goes on with the connections that an address's last holder has left.
func (in *incarnation) adopt(ip netip.Addr) {
	for _, s := range in.world.street.streams {
		if c := s.current; c != nil && c.flow.Local.Addr() == ip && c.packedBy == c.holder && c.holder.connections[c.flow] != c {
			c.holder, in.connections[c.flow] = in, c
		}
	}
	in.renewer.later(0, func() { in.repeatUnanswered(ip) })
}

// repeatUnanswered does what the transport does when it begins to serve the connections that came with an address.
func (in *incarnation) repeatUnanswered(ip netip.Addr) {
	for _, s := range in.world.street.streams {
		if c := s.current; c != nil && c.flow.Local.Addr() == ip && c.packedBy != nil && in.connections[c.flow] == c {
			if c.packedBy == in { // It has come straight back.
				c.packedBy = nil
			}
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
