package takeover

import (
	"fmt"
	"maps"
	"net/netip"
	"reflect"
	"slices"
	"testing"
	"time"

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

// listener has logs that answer at once, and hold no calls. It notes what it is asked to list.
func listener(view *cluster.View, self ident.Incarnation, lists map[ident.Incarnation][]callstore.Share) (*Takeover, *looptest.Loop) {
	loop := looptest.New()
	t := New(parttest.Env(loop, view, self, parttest.Dead), Effects{
		List: func(share callstore.Share, done func(*callstore.Listing)) {
			lists[share.Of] = append(lists[share.Of], share)
			loop.Post(func() { done(&callstore.Listing{}) })
		},
		FenceRoot: func(cluster.Server) {},
		FenceLedger: func(_ ident.Incarnation, done func(ledger.Fenced, error)) {
			loop.Post(func() { done(ledger.Fenced{}, nil) })
		},
		Fenced: func(ident.Incarnation) {},
		Claim:  func([]Bid) {},
	})
	t.Reconcile = t.Sweep
	return t, loop
}

func (t *Takeover) suspectAndReport(site []ident.Incarnation) {
	for _, inc := range site {
		t.Suspected(inc)
	}
	for _, inc := range site {
		t.Reported(lease.Verdict{Kind: lease.Reported, Incarnation: inc})
	}
}

func TestEachOfALostSitesServersIsListedOnceAndTakenAtItsOwnFence(t *testing.T) {
	for _, fixed := range []bool{false, true} {
		view, site := twoSites(36)
		for ip, address := range view.Addresses {
			if address.Fixed = fixed; fixed {
				view.Addresses[ip], view.Standbys = address, nil
			}
		}
		lists := map[ident.Incarnation][]callstore.Share{}
		s, loop := listener(view, view.Last, lists)
		s.suspectAndReport(site)
		for _, inc := range site {
			next := *s.View
			next.Servers = maps.Clone(next.Servers)
			server := next.Servers[inc]
			server.Fenced = true
			next.Servers[inc] = server
			s.SetView(&next)
			s.NoteFences()
			s.Quiet(inc)
			if loop.Advance(time.Millisecond); s.lost[inc].account.ListedAt.IsZero() {
				t.Errorf("fixed %t: the calls of %d wait", fixed, inc)
			}
		}
		for i, inc := range site {
			want := 1
			if i < fewLost { // They were suspected before it was clear what is lost.
				want++
			}
			if got := lists[inc]; len(got) != want || !reflect.DeepEqual(got[want-1], s.query(inc, s.Plan.Share(s.Self, inc))) {
				t.Errorf("fixed %t: the calls of %d were listed by %v", fixed, inc, got)
			}
		}
	}
}

func TestAFewSurvivorsWriteALostSitesFencesUnlessThatTakesLong(t *testing.T) {
	view, site := twoSites(36)
	var writes [2]int
	for self := site[len(site)-1] + 1; self <= view.Last; self++ {
		s, loop := listener(view, self, map[ident.Incarnation][]callstore.Share{})
		for round := range writes {
			s.do.FenceRoot = func(cluster.Server) { writes[round]++ }
			s.suspectAndReport(site)
			loop.Advance(s.QuickWrite() + time.Millisecond)
		}
	}
	if want := [2]int{siteFencers * len(site), len(site) * len(site)}; writes != want {
		t.Errorf("%v fences were written at first and later, and not %v", writes, want)
	}
}

// BenchmarkTheLossOfASite is one survivor's work from the first suspicion until it has asked for each fence twice.
func BenchmarkTheLossOfASite(b *testing.B) {
	for _, servers := range []ident.Incarnation{12, 36, 100} {
		view, site := twoSites(servers)
		b.Run(fmt.Sprint(servers), func(b *testing.B) {
			for b.Loop() {
				s, _ := listener(view, view.Last, map[ident.Incarnation][]callstore.Share{})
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
