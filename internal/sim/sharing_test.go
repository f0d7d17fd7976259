package sim

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/call/order"
)

func TestGroupLeavesTheLastAnchorsToOtherCalls(t *testing.T) {
	tell(t, func(s *stage) {
		for ip, in := range s.world.routes {
			for i := range anchorsPerAddress * 9 / 10 {
				in.relay.Reserve([]netip.AddrPort{netip.AddrPortFrom(ip, uint16(firstAnchor+2*i))})
			}
		}
		caller := s.dial(s.alice, group)
		if s.pause(time.Second); len(s.bob.offered)+len(s.carol.offered) != 1 {
			s.broken("%d and %d phones ring", len(s.bob.offered), len(s.carol.offered))
		}
		caller.Cancel()
	})
}

func TestOneTenantsPlacedCallsLeaveRoomForAnothers(t *testing.T) {
	tellIn(t, Plan{MaxCalls: 10}, func(s *stage) {
		in, given, placed := s.world.routes[s.alice.server.Addr()], 0, map[string]int{}
		place := func(tenant string) {
			given++
			id := fmt.Sprintf("%024x", given)
			in.server.Order(ident.CallID(id), order.Order{Key: id, Tenant: tenant, Action: order.Place, Party: alice, To: outside}, func(_ order.Refusal, begun bool) {
				if begun {
					placed[tenant]++
				}
			})
			s.pause(100 * time.Millisecond)
		}
		for range 12 {
			place("t0")
		}
		if place("t1"); placed["t0"] != 9 || placed["t1"] != 1 {
			s.broken("the tenants have placed %v", placed)
		}
		for i := range given {
			in.server.HangUp(ident.CallID(fmt.Sprintf("%024x", i+1)))
		}
	})
}
