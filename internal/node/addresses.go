package node

import (
	"net/netip"

	"stayline/internal/base/ident"
	"stayline/internal/cluster"
)

// Expect implements holder.Service.
func (in *incarnation) Expect(ip netip.Addr) {
	in.relay.Expect(ip)
	in.mover.Expect(ip, in.view.Addresses[ip].Epoch+1)
}

// Hold implements holder.Service.
func (in *incarnation) Hold(held cluster.Address) {
	if in.view.Reachable(held.IP) {
		move := func(ip netip.Addr) error { return in.mover.Hold(ip, held.Epoch) }
		for _, hold := range []func(netip.Addr) error{move, in.relay.Hold, in.transport.Hold} {
			if err := hold(held.IP); err != nil {
				in.log.Error("an address cannot be served", "address", held.IP, "error", err)
			}
		}
	}
	in.registrarLoop.Post(func() { in.registrar.Hold(held) })
	in.trunks.Hold(held)
}

// Drawn implements holder.Service.
func (in *incarnation) Drawn(ip netip.Addr) bool { return in.mover.Drawn(ip) }

// Release implements holder.Service.
func (in *incarnation) Release(ip netip.Addr, heir ident.Incarnation) {
	in.trunks.Release(ip)
	in.transport.Release(ip)
	in.relay.Release(ip, heir)
	in.mover.Release(ip)
	in.registrarLoop.Post(func() { in.registrar.Release(ip) })
}
