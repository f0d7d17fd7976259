package holder

import (
	"net/netip"
	"testing"
	"time"

	"stayline/internal/base/codec"
	"stayline/internal/base/config"
	"stayline/internal/cluster"
)

func TestAnAddressThatLeavesItsSubnetAwaitsNoArrival(t *testing.T) {
	m := newMover()
	m.View.Servers[firstHeir] = cluster.Server{
		Incarnation: firstHeir, Name: "far", Mode: config.ModeHook, Segments: []netip.Prefix{netip.MustParsePrefix("198.51.100.0/24")},
	}
	m.addresses.give(m.View.Addresses[m.ip], firstHeir)
	if given, _ := codec.Decode[cluster.Address](m.giving[0].Value); given.Holder != firstHeir || given.Giver != 0 {
		t.Errorf("it went to %d, with the giver %d", given.Holder, given.Giver)
	}
}

// No invitation could end, since the network is never told of it.
func TestAnAddressThatNoServerCanAnnounceLeavesWithoutAnInvitation(t *testing.T) {
	m := newMover()
	m.addresses.Move = config.Move{Usual: time.Second, Longest: time.Second}
	m.View.Servers[firstHeir] = cluster.Server{Incarnation: firstHeir, Unrouted: "IPv4"}
	if invitations := NewInvitations(m.Mover, nil); invitations.precede(m.View.Addresses[m.ip], firstHeir) || !invitations.precede(m.View.Addresses[m.ip], secondHeir) {
		t.Error("only the heir that has a session is to be invited")
	}
}
