package holder

import (
	"net/netip"
	"slices"
	"testing"

	"stayline/internal/base/ident"
	"stayline/internal/call"
	"stayline/internal/cluster/peer"
)

// countingRelay gives out one port after another.
type countingRelay struct {
	Relay
	last uint16
}

func (*countingRelay) FreePercent(netip.Addr) int { return 100 }

func (r *countingRelay) Allocate(ip netip.Addr, _ ident.CallID) (netip.AddrPort, error) {
	r.last += 2
	return netip.AddrPortFrom(ip, r.last), nil
}

func TestARepeatedAllocationGetsTheSamePort(t *testing.T) {
	m := newMover()
	var ports []uint16
	m.orders.Relay = &countingRelay{}
	m.orders.Tell = func(_ ident.Incarnation, message peer.ToOwner) { ports = append(ports, message.Answer.Anchor.Port()) }
	for _, ticket := range []uint64{1, 1, 2, 1} {
		m.orders.obey(peer.ToHolder{Owner: firstHeir, IP: m.ip, Allocate: new(call.LegID(1)), Ticket: ticket})
	}
	if !slices.Equal(ports, []uint16{2, 2, 4, 2}) {
		t.Errorf("the ports are %v", ports)
	}
}
