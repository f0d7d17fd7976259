package sim

import (
	"net/netip"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/cluster"
)

// Draw implements holder.Network. A request that has been made takes effect whatever becomes of its server.
func (in *incarnation) Draw(ip netip.Addr, _ ident.Epoch) cluster.Progress {
	w := in.world
	if _, asked := in.askedAhead[ip]; !asked && in.open() && in.node.draws(ip) {
		in.askedAhead[ip] = w.now
		w.after(in.node.drawTime, func() {
			w.routes[ip] = in
			in.loop.Post(func() { in.server.Arrived(ip) })
			if in.held[ip] {
				w.judge.noteServed(ip, in)
			}
		})
	}
	switch {
	case w.routes[ip] == in:
		return cluster.Arrived
	case in.Mend(ip) != nil:
		return cluster.Failing
	case in.node.drawing == drawsInVain:
		return cluster.Due
	}
	return cluster.Travelling
}

// Abandon implements holder.Network.
func (in *incarnation) Abandon(ip netip.Addr) { delete(in.askedAhead, ip) }

// Watch implements holder.Network. Draw tells of every arrival.
func (in *incarnation) Watch(netip.Addr) (stop func()) { return func() {} }

// Unclaimed implements holder.Network.
func (in *incarnation) Unclaimed(ip netip.Addr) bool { return !in.node.draws(ip) }

// Yield implements holder.Network.
func (in *incarnation) Yield(ip netip.Addr) bool {
	return in.Drawn(ip) && in.world.now >= in.reclaimedUntil
}

// Idle implements holder.Network.
func (in *incarnation) Idle(ip netip.Addr) bool { return in.world.routes[ip] != in }

// Reclaim implements holder.Network.
func (in *incarnation) Reclaim(ip netip.Addr, _ bool) {
	in.reclaimedUntil = in.world.now + in.node.drawTime
	in.announce(ip)
}

// drawTime is how long the network will take to deliver an address here, if it is asked now.
func (in *incarnation) drawTime(ip netip.Addr) time.Duration {
	if at, asked := in.askedAhead[ip]; asked {
		return max(0, at+in.node.drawTime-in.world.now)
	}
	return in.node.drawTime
}
