package owner

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/call"
	"stayline/internal/call/leg"
	"stayline/internal/cluster/peer"
	"stayline/internal/server/health"
	"stayline/internal/server/holder"
)

func TestAnEndThatAFullServerHasRefusedGetsItsAnchorAtAnother(t *testing.T) {
	h := newTwoHolders()
	h.call.busy, h.Addresses = true, holder.NewAddresses(holder.AddressesConfig{Env: h.Env})
	h.Outages = health.NewOutages(h.Env, func(time.Time) {})
	var asked []netip.Addr
	h.SendPeer = func(_ ident.Incarnation, m peer.Message) {
		asked = append(asked, m.ToHolder.IP)
		h.Deliver(peer.ToOwner{Call: h.call.id, Answer: &peer.Answer{Ticket: m.ToHolder.Ticket, Refusal: "too many open files"}})
	}
	ask := func(leaves leg.Reserve) {
		h.requestAnchor(h.call, call.Allocation{Leg: 1, Near: first, Leaves: leaves})
	}
	ask(leg.NoReserve)
	ask(leg.ForCalls) // A new call is refused, and so takes no room from the rest.
	ask(leg.NoReserve)
	ask(leg.NoReserve) // All are full.
	h.clock.Advance(fullFor)
	ask(leg.NoReserve)
	if want := []netip.Addr{first, first, second, first, first}; !slices.Equal(asked, want) {
		t.Errorf("it asks at %v", asked)
	}
}
