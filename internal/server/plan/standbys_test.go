package plan_test

import (
	"fmt"
	"maps"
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

// inTwoSites gives each server four addresses.
func inTwoSites(servers, racks int) *cluster.View {
	view := parttest.View(ident.Incarnation(servers))
	view.Addresses = map[netip.Addr]cluster.Address{}
	for inc, server := range view.Servers {
		server.Name = ident.NodeName(fmt.Sprint("s", inc))
		server.Place = cluster.Place{Site: fmt.Sprint(inc % 2), Rack: fmt.Sprint(int(inc) / 2 % racks)}
		view.Servers[inc] = server
		for n := range byte(4) {
			ip := netip.AddrFrom4([4]byte{198, 18, byte(inc), n})
			view.Addresses[ip] = cluster.Address{IP: ip, Home: server.Name, Holder: inc}
		}
	}
	return view
}

var layouts = []struct{ servers, racks int }{{12, 1}, {12, 3}, {36, 1}, {36, 3}, {100, 5}}

func TestALostServerChangesOnlyTheStandbysThatItHadAPartIn(t *testing.T) {
	for _, layout := range layouts {
		view := inTwoSites(layout.servers, layout.racks)
		before, most, needless := plan.New(view), 0, 0
		for lost := range ident.Incarnation(12) {
			lost++
			removed := inTwoSites(layout.servers, layout.racks)
			delete(removed.Servers, lost)
			for ip, address := range removed.Addresses {
				if address.Holder == lost {
					address.Holder = before.Standbys(ip)[0]
					removed.Addresses[ip] = address
				}
			}
			for _, after := range []*plan.Plan{before.Without(lost), plan.New(removed)} {
				changed := 0
				for ip, address := range view.Addresses {
					if was := before.Standbys(ip); !slices.Equal(was, after.Standbys(ip)) {
						if changed++; address.Holder != lost && !slices.Contains(was, lost) {
							needless++
						}
					}
				}
				most = max(most, changed)
			}
		}
		if t.Logf("%+v: up to %d of %d addresses change", layout, most, len(view.Addresses)); needless > 0 {
			t.Errorf("%+v: %d needless changes", layout, needless)
		}
	}
}

func TestALostServerOrSiteSpreadsEvenly(t *testing.T) {
	for _, layout := range layouts {
		view := inTwoSites(layout.servers, layout.racks)
		p, far, near, pairs := plan.New(view), map[ident.Incarnation]int{}, map[ident.Incarnation]int{}, map[[2]ident.Incarnation]int{}
		for ip, address := range view.Addresses {
			standbys := p.Standbys(ip)
			if view.Servers[standbys[0]].Place == view.Servers[address.Holder].Place && layout.racks > 1 {
				t.Errorf("%+v: %s has a standby in its holder's rack", layout, ip)
			}
			near[standbys[0]]++
			far[standbys[1]]++
			pairs[[2]ident.Incarnation{address.Holder, standbys[0]}]++
		}
		ofSite, ofServer, duties := slices.Max(slices.Collect(maps.Values(far))), slices.Max(slices.Collect(maps.Values(pairs))), slices.Max(slices.Collect(maps.Values(near)))
		if t.Logf("%+v: a server is the near standby of up to %d addresses, and of %d of one holder", layout, duties, ofServer); ofSite != 4 || ofServer > 2 || layout.racks == 1 && ofServer > 1 {
			t.Errorf("%+v: a server inherits up to %d addresses of a site, and %d of a server", layout, ofSite, ofServer)
		}
	}
}
