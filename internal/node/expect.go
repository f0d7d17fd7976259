package node

import "net/netip"

// Expect implements server.Addresses.
func (in *incarnation) Expect(ip netip.Addr) {
	in.relay.Expect(ip)
	in.mover.Expect(ip)
}
