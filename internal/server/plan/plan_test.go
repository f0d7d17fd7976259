package plan_test

import (
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	"stayline/internal/server/plan"
)

const (
	perServer = 4
	savedAt   = 100 // The revision of every call; addresses start at revision 1.
)

func ip(server, n int) netip.Addr { return netip.AddrFrom4([4]byte{127, 0, byte(server), byte(n)}) }

func steadyCluster(servers int) *cluster.View {
	view := &cluster.View{
		Servers: map[ident.Incarnation]cluster.Server{}, Addresses: map[netip.Addr]cluster.Address{}, Last: ident.Incarnation(servers),
	}
	for i := 1; i <= servers; i++ {
		server := cluster.Server{Incarnation: ident.Incarnation(i), Name: ident.NodeName(fmt.Sprint("s", i)), Standing: cluster.Steady}
		view.Servers[server.Incarnation] = server
		for n := 1; n <= perServer; n++ {
			view.Addresses[ip(i, n)] = cluster.Address{IP: ip(i, n), Home: server.Name, Holder: server.Incarnation, Epoch: 1, Rev: 1}
		}
	}
	return view
}

func change(view *cluster.View, inc ident.Incarnation, edit func(*cluster.Server)) {
	server := view.Servers[inc]
	edit(&server)
	view.Servers[inc] = server
}

func fence(server *cluster.Server) { server.Fenced = true }

func inherit(view *cluster.View, at netip.Addr, heir ident.Incarnation) {
	address := view.Addresses[at]
	address.Holder, address.Epoch, address.Rev = heir, address.Epoch+1, savedAt+1
	view.Addresses[at] = address
}

// callOf returns a call of server 1.
func callOf(ends ...cluster.End) cluster.Owned {
	call := cluster.Owned{ID: "call", Owner: 1, Seen: savedAt, Summary: cluster.CallSummary{Ends: ends}}
	call.Via = plan.New(steadyCluster(5)).Via(call)
	return call
}

func end(signal, anchor netip.Addr) cluster.End {
	return cluster.End{Signal: signal, Anchor: netip.AddrPortFrom(anchor, 10000)}
}

func TestAddressesSpreadOverSteadySurvivors(t *testing.T) {
	view := steadyCluster(7)
	change(view, 1, fence)
	change(view, 2, func(s *cluster.Server) { s.Standing = cluster.OnProbation })
	change(view, 3, func(s *cluster.Server) { s.Draining = true })
	plan := plan.New(view)
	got := map[ident.Incarnation]int{}
	for n := 1; n <= perServer; n++ {
		got[plan.Holder(ip(1, n))]++
	}
	if want := (map[ident.Incarnation]int{4: 1, 5: 1, 6: 1, 7: 1}); !maps.Equal(got, want) {
		t.Errorf("heirs %v, want %v", got, want)
	}
}

func TestTheLastServerTakesAllEvenIfItIsDraining(t *testing.T) {
	view := steadyCluster(2)
	change(view, 1, fence)
	change(view, 2, func(s *cluster.Server) { s.Draining = true })
	plan := plan.New(view)
	if heir, adopter := plan.Holder(ip(1, 1)), plan.Adopter(callOf(end(ip(1, 1), ip(1, 1)))); heir != 2 || adopter != 2 {
		t.Errorf("heir %d and adopter %d, want 2", heir, adopter)
	}
}

// Survivors plan from views in which different claims have already landed.
func TestThePlanHoldsWhileItIsCarriedOut(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		servers := rapid.IntRange(2, 12).Draw(t, "servers")
		view := steadyCluster(servers)
		var orphans []netip.Addr
		for lost := range rapid.IntRange(1, servers-1).Draw(t, "lost") {
			change(view, ident.Incarnation(lost+1), fence)
			for n := 1; n <= perServer; n++ {
				orphans = append(orphans, ip(lost+1, n))
			}
		}
		first := plan.New(view)
		want := map[netip.Addr]ident.Incarnation{}
		for _, at := range orphans {
			want[at] = first.Holder(at)
		}
		for _, claimed := range rapid.Permutation(orphans).Draw(t, "order") {
			inherit(view, claimed, want[claimed])
			plan := plan.New(view)
			for _, at := range orphans {
				if plan.Holder(at) != want[at] {
					t.Fatalf("after %v was claimed, %v goes to %d, not %d", claimed, at, plan.Holder(at), want[at])
				}
			}
		}
	})
}

func TestACallGoesWhereOneEndIsLocal(t *testing.T) {
	view := steadyCluster(5)
	change(view, 1, fence)
	inherit(view, ip(1, 1), 4)
	plan := plan.New(view)
	for name, test := range map[string]struct {
		call    cluster.Owned
		adopter ident.Incarnation
		local   []netip.Addr
	}{
		"a phone elsewhere":                     {callOf(end(ip(1, 1), ip(1, 1)), end(ip(5, 2), ip(5, 2))), 5, []netip.Addr{ip(5, 2)}},
		"an inherited address is not local":     {callOf(end(ip(1, 1), ip(1, 1)), end(ip(1, 1), ip(1, 1))), 4, nil},
		"a trunk's address alone is not enough": {callOf(end(ip(5, 1), ip(1, 1)), end(ip(1, 1), ip(1, 1))), 4, nil},
	} {
		adopter := plan.Adopter(test.call)
		if local := plan.Local(test.call, adopter); adopter != test.adopter || !slices.Equal(local, test.local) {
			t.Errorf("%s: adopter %d with local %v, want %d with %v", name, adopter, local, test.adopter, test.local)
		}
	}
}

func TestAnEndIsLocalWhereItsAddressWentHomeJustBeforeTheFault(t *testing.T) {
	const fencedAt = savedAt + 10
	for name, test := range map[string]struct {
		address cluster.Address
		local   bool
	}{
		"handed over":                 {cluster.Address{SettledRev: 1, Rev: fencedAt - 1}, true},
		"after the fence":             {cluster.Address{SettledRev: 1, Rev: fencedAt + 1}, false},
		"after a move never repaired": {cluster.Address{SettledRev: savedAt + 1, Rev: fencedAt - 1}, false},
		"after a move of no date":     {cluster.Address{Rev: fencedAt - 1}, false},
		"fixed":                       {cluster.Address{SettledRev: 1, Rev: fencedAt - 1, Fixed: true}, false},
	} {
		view, address := steadyCluster(5), test.address
		change(view, 1, func(s *cluster.Server) { s.Fenced, s.Rev = true, fencedAt })
		address.IP, address.Home, address.Holder, address.Epoch, address.Planned = ip(5, 1), "s5", 5, 3, true
		view.Addresses[address.IP] = address
		if local := plan.New(view).Local(callOf(end(address.IP, address.IP)), 5); (len(local) > 0) != test.local {
			t.Errorf("%s: local are %v", name, local)
		}
	}
}

func TestEveryCallIsInItsAdoptersShare(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		view, fixed := steadyCluster(5), rapid.Bool().Draw(t, "fixed")
		for at, address := range view.Addresses {
			address.Fixed = fixed
			view.Addresses[at] = address
		}
		anywhere := rapid.Custom(func(t *rapid.T) netip.Addr {
			return ip(rapid.IntRange(1, 5).Draw(t, "server"), rapid.IntRange(1, perServer).Draw(t, "n"))
		})
		call := callOf(end(anywhere.Draw(t, "signal"), anywhere.Draw(t, "anchor")), end(anywhere.Draw(t, "signal"), anywhere.Draw(t, "anchor")))
		call.Via = plan.New(view).Via(call)
		for lost := range rapid.IntRange(1, 4).Draw(t, "lost") {
			change(view, ident.Incarnation(lost+1), fence)
		}
		plan := plan.New(view)
		if adopter := plan.Adopter(call); !view.Live(adopter) || !slices.Contains(plan.Share(adopter, 1).Via, call.Via) {
			t.Fatalf("the call is filed under %v, and its adopter %d lists %v", call.Via, adopter, plan.Share(adopter, 1))
		}
	})
}

func TestOnlyAFixedAddressGoesHomeBeforeItsServerIsSteady(t *testing.T) {
	view := steadyCluster(3)
	change(view, 1, func(s *cluster.Server) { s.Standing = cluster.OnProbation })
	address := view.Addresses[ip(1, 1)]
	if _, fit := plan.New(view).Home(address); fit {
		t.Error("a floating address goes home to a server that is not steady")
	}
	address.Fixed = true
	if home, fit := plan.New(view).Home(address); !fit || home != 1 {
		t.Errorf("a fixed address goes home to %d (%v), want 1", home, fit)
	}
}
