package node

import (
	"errors"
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
	in.registrarLoop.Post(func() { in.registrar.Hold(held) }) // Ahead of the REGISTERs that come with connections.
	in.lampLoop.Post(func() { in.lamps.Hold(held) })
	if held.From != 0 { // The announcement need not wait for the kernel to have the address.
		in.relay.Expect(held.IP)
		in.mover.Expect(held.IP, held.Epoch)
	}
	if in.view.Reachable(held.IP) {
		if err := errors.Join(in.mover.Hold(held.IP, held.Epoch), in.relay.Hold(held.IP), in.transport.Hold(held)); err != nil {
			in.log.Error("an address cannot be served", "address", held.IP, "error", err)
		}
	}
}

// Confirm implements holder.Service.
func (in *incarnation) Confirm(held cluster.Address) {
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
	in.lampLoop.Post(func() { in.lamps.Release(ip) })
}
