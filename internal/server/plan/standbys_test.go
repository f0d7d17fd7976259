package plan_test

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"

	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	"stayline/internal/server/part/parttest"
	"stayline/internal/server/plan"
)

func TestTheLossOfOneServerInAHundredChangesOnlyItsOwnStandbys(t *testing.T) {
	const lost = 7
	view := parttest.View(100)
	view.Addresses = map[netip.Addr]cluster.Address{}
	for inc, server := range view.Servers {
		server.Name = ident.NodeName(fmt.Sprint("s", inc))
		view.Servers[inc] = server
		for n := range byte(4) {
			ip := netip.AddrFrom4([4]byte{198, 18, byte(inc), n})
			view.Addresses[ip] = cluster.Address{IP: ip, Home: server.Name, Holder: inc}
		}
	}
	before := plan.New(view)
	after, changed, duties := before.Without(lost), 0, map[ident.Incarnation]int{}
	for ip := range view.Addresses {
		if duties[before.Standbys(ip)[0]]++; !slices.Equal(before.Standbys(ip), after.Standbys(ip)) {
			changed++
		}
	}
	if changed != duties[lost] || len(duties) < 90 {
		t.Errorf("%d addresses changed their standby, and %d had to; %d servers are standbys", changed, duties[lost], len(duties))
	}
}
