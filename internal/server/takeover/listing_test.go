package takeover

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"

	"stayline/internal/base/ident"
	"stayline/internal/base/loop/looptest"
	"stayline/internal/cluster"
	"stayline/internal/cluster/lease"
	"stayline/internal/ledger"
	"stayline/internal/server/callstore"
	"stayline/internal/server/part/parttest"
	"stayline/internal/server/plan"
)

// twoSites has four addresses at each server, with their standbys recorded. It also returns the first site's servers.
func twoSites(servers ident.Incarnation) (view *cluster.View, site []ident.Incarnation) {
	view = parttest.View(servers)
	view.Addresses, view.Standbys = map[netip.Addr]cluster.Address{}, map[ident.Incarnation]cluster.Standbys{}
	for inc := ident.Incarnation(1); inc <= servers; inc++ {
		server := view.Servers[inc]
		if server.Name = ident.NodeName(fmt.Sprint("s", inc)); inc <= servers/2 {
			server.Place.Site, site = "lost", append(site, inc)
		}
		view.Servers[inc] = server
		for n := range byte(4) {
			ip := netip.AddrFrom4([4]byte{198, 18, byte(inc), n})
			view.Addresses[ip] = cluster.Address{IP: ip, Home: server.Name, Holder: inc}
		}
	}
	p := plan.New(view)
	for _, address := range view.SortedAddresses() {
		record := view.Standbys[address.Holder]
		for _, server := range p.Standbys(address.IP) {
			record.List = append(record.List, cluster.Standby{IP: address.IP, Server: server})
		}
		view.Standbys[address.Holder] = record
	}
	return view, site
}

func listener(view *cluster.View, lists map[ident.Incarnation][]netip.Addr) *Takeover {
	return New(parttest.Env(looptest.New(), view, view.Last, parttest.Dead), Effects{
		List:        func(share callstore.Share, _ func(*callstore.Listing)) { lists[share.Of] = share.Via },
		FenceRoot:   func(cluster.Server) {},
		FenceLedger: func(ident.Incarnation, func(ledger.Fenced, error)) {},
	})
}

func TestTheListsAheadOfASitesLossHoldTheWholeShare(t *testing.T) {
	view, site := twoSites(36)
	lists := map[ident.Incarnation][]netip.Addr{}
	s := listener(view, lists)
	for _, inc := range site {
		s.Suspected(inc)
	}
	for _, inc := range site[:fewLost] { // They were suspected before it was clear what is lost.
		s.Reported(lease.Verdict{Kind: lease.Reported, Incarnation: inc})
	}
	share := s.Plan.Without(site...).Share(s.Self)
	for _, inc := range site {
		if slices.ContainsFunc(share, func(ip netip.Addr) bool { return !slices.Contains(lists[inc], ip) }) || len(lists[inc]) > 2*len(share) {
			t.Errorf("the calls of %d were listed by %v, for the share %v", inc, lists[inc], share)
		}
	}
}

// BenchmarkTheLossOfASite is one survivor's work from the first suspicion until it has asked for each fence twice.
func BenchmarkTheLossOfASite(b *testing.B) {
	for _, servers := range []ident.Incarnation{12, 36, 100} {
		view, site := twoSites(servers)
		b.Run(fmt.Sprint(servers), func(b *testing.B) {
			for b.Loop() {
				s := listener(view, map[ident.Incarnation][]netip.Addr{})
				for _, inc := range site {
					s.Suspected(inc)
				}
				for _, inc := range slices.Concat(site, site) {
					s.Reported(lease.Verdict{Kind: lease.Reported, Incarnation: inc})
				}
			}
		})
	}
}
