package health

import (
	"net/netip"
	"slices"
	"testing"

	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	"stayline/internal/server/part/parttest"
)

type change func(*cluster.View)

func edited(inc ident.Incarnation, edit func(*cluster.Server)) change {
	return func(v *cluster.View) {
		server := v.Servers[inc]
		edit(&server)
		v.Servers[inc] = server
	}
}

func sees(from ident.Incarnation, fault cluster.LinkFault, peers ...ident.Incarnation) change {
	return edited(from, func(s *cluster.Server) {
		for _, peer := range peers {
			s.Health.Links = append(s.Health.Links, cluster.BadLink{Peer: peer, Fault: fault})
		}
	})
}

func between(a, b ident.Incarnation, fault cluster.LinkFault) change {
	return func(v *cluster.View) {
		sees(a, fault, b)(v)
		sees(b, fault, a)(v)
	}
}

func everywhere(fault cluster.LinkFault) change {
	return func(v *cluster.View) {
		for a := range v.Last {
			for b := range a {
				between(a+1, b+1, fault)(v)
			}
		}
	}
}

func holding(inc ident.Incarnation) change {
	return func(v *cluster.View) {
		v.Addresses = map[netip.Addr]cluster.Address{netip.MustParseAddr("192.0.2.1"): {Holder: inc}}
	}
}

func TestWhoIsReplaced(t *testing.T) {
	const lossy, dead, starved = cluster.LossyAudio, cluster.NoAudio, cluster.PeerStarved
	limping := func(s *cluster.Server) { s.Standing = cluster.Limping }
	for _, test := range []struct {
		name          string
		servers, want ident.Incarnation
		changes       []change
	}{
		{"nobody, while all is well", 3, 0, nil},
		{"the one with the most bad links", 5, 1, []change{between(1, 2, lossy), between(1, 5, lossy)}},
		{"the one that two have lost, though it cannot publish", 5, 1, []change{sees(2, lossy, 1), sees(3, lossy, 1)}},
		{"of a pair without a link, the one that cannot publish", 5, 1, []change{sees(2, dead, 1)}},
		{"nobody, for a loss that only one end has seen", 5, 0, []change{sees(2, lossy, 1)}},
		{"the accuser, if its other links lose too", 5, 2, []change{sees(2, dead, 1), edited(2, func(s *cluster.Server) { s.Health.Shaky = 4 })}},
		{"the one whose port is blocked", 2, 1, []change{sees(2, cluster.NoSignalling, 1)}},
		{"the one that can connect to nobody", 3, 1, []change{sees(1, cluster.NoSignalling, 2, 3)}},
		{"the one whose other links lose too", 5, 1, []change{between(1, 2, lossy), edited(1, func(s *cluster.Server) { s.Health.Shaky = 4 })}},
		{"the one that is slow to the store", 2, 1, []change{between(1, 2, lossy), edited(1, func(s *cluster.Server) { s.Health.SlowStore = true })}},
		{"of a pair, the one that drains", 3, 1, []change{between(1, 2, dead), edited(1, func(s *cluster.Server) { s.Draining = true })}},
		{"of a pair, the one that holds less", 3, 1, []change{between(1, 2, dead), holding(2)}},
		{"of a pair, the newer", 3, 2, []change{between(1, 2, dead)}},
		{"the starved one, and never who says so", 2, 1, []change{sees(2, starved, 1)}},
		{"nobody, if both are starved", 2, 0, []change{between(1, 2, starved)}},
		{"nobody, if all are starved", 12, 0, []change{everywhere(starved)}},
		{"nobody, if all links lose", 3, 0, []change{everywhere(lossy)}},
		{"nobody, if a large cluster has a port blocked throughout", 12, 0, []change{everywhere(dead)}},
		{"one after another, if three servers have", 3, 3, []change{everywhere(dead)}},
		{"one after another, of two in twelve", 12, 4, []change{between(1, 2, lossy), between(1, 5, lossy), between(4, 2, lossy), between(4, 6, lossy), between(4, 7, lossy)}},
		{"a second of three", 3, 2, []change{edited(3, limping), between(1, 2, lossy)}},
		{"no third of five for loss", 5, 0, []change{edited(3, limping), edited(4, limping), between(1, 2, lossy)}},
		{"a third of five for silence", 5, 2, []change{edited(3, limping), edited(4, limping), between(1, 2, dead)}},
		{"nobody for one that is set aside", 3, 0, []change{edited(3, limping), between(1, 3, dead)}},
		{"nobody for one that is fenced", 3, 0, []change{edited(3, func(s *cluster.Server) { s.Fenced = true }), between(1, 3, dead)}},
		{"nobody for one that is starting", 3, 0, []change{edited(3, func(s *cluster.Server) { s.Standing = cluster.OnProbation }), between(1, 3, dead)}},
	} {
		view := parttest.View(test.servers)
		for _, change := range test.changes {
			change(view)
		}
		if got := findCulprit(view); test.want == 0 && got.culprits != nil || test.want != 0 && (!slices.Equal(got.culprits, group{test.want}) || got.peer == 0 || got.peer == test.want) {
			t.Errorf("%s: got %+v, want %d", test.name, got, test.want)
		}
	}
}

func TestOneOfTwoGroupsIsReplacedAtOnce(t *testing.T) {
	east, west := group{1, 2, 3}, group{4, 5, 6}
	lose := func(these, those group) change {
		return func(v *cluster.View) {
			for _, inc := range these {
				sees(inc, cluster.NoAudio, those...)(v)
			}
		}
	}
	slowStore := func(s *cluster.Server) { s.Health.SlowStore = true }
	routed := func(v *cluster.View) {
		for _, inc := range east {
			edited(inc, func(s *cluster.Server) { s.Segments = []netip.Prefix{netip.MustParsePrefix("198.51.100.0/24")} })(v)
		}
	}
	for name, test := range map[string]struct {
		want    group
		changes []change
	}{
		"the newer":                             {west, []change{lose(east, west), lose(west, east)}},
		"the one that holds less":               {east, []change{lose(east, west), lose(west, east), holding(4)}},
		"the smaller":                           {east[:2], []change{lose(east[:2], west), lose(west, east[:2])}},
		"the larger, if it has lost the store":  {west, []change{lose(east[:2], west)}},
		"the one that is slow to the store":     {east, []change{lose(east, west), lose(west, east), edited(1, slowStore), edited(2, slowStore)}},
		"beside another bad link":               {west, []change{lose(east, west), between(1, 7, cluster.LossyAudio)}},
		"none whose addresses could not follow": {nil, []change{lose(east, west), holding(4), routed, edited(7, func(s *cluster.Server) { s.Fenced = true })}},
	} {
		view := parttest.View(7)
		for _, change := range test.changes {
			change(view)
		}
		if got := findCulprit(view); !slices.Equal(got.culprits, test.want) || slices.Contains(got.culprits, got.peer) {
			t.Errorf("%s: got %+v, want %v", name, got, test.want)
		}
	}
}

// Two servers may always go for dead links, and may be all that a site has.
func TestNoSmallSiteIsReplacedWhoseAddressesCannotFollow(t *testing.T) {
	for _, servers := range []ident.Incarnation{2, 3, 4} {
		view := parttest.View(servers)
		for inc := range view.Servers {
			subnet := netip.MustParsePrefix([]string{"192.0.2.0/24", "198.51.100.0/24"}[inc%2])
			edited(inc, func(s *cluster.Server) { s.Segments = []netip.Prefix{subnet} })(view)
			for other := range view.Servers {
				if other%2 != inc%2 {
					sees(inc, cluster.NoAudio, other)(view)
				}
			}
		}
		view.Addresses = map[netip.Addr]cluster.Address{}
		for inc, server := range view.Servers {
			view.Addresses[server.Segments[0].Addr()] = cluster.Address{IP: server.Segments[0].Addr(), Holder: inc}
		}
		if got := findCulprit(view); got.culprits != nil {
			t.Errorf("of %d servers, %v are replaced", servers, got.culprits)
		}
	}
}

func TestAStarvedMinorityIsReplacedIfTheOthersHaveRoom(t *testing.T) {
	for _, c := range []struct{ starved, full, replaced ident.Incarnation }{{3, 0, 3}, {3, 7, 0}, {4, 0, 0}} {
		view, replaced := parttest.View(7), ident.Incarnation(0)
		for good := c.starved + 1; good <= 7; good++ {
			sees(good, cluster.PeerStarved, []ident.Incarnation{1, 2, 3, 4}[:c.starved]...)(view)
			edited(good, func(s *cluster.Server) { s.Health.Roomy = good != c.full })(view)
		}
		for ; findCulprit(view).culprits != nil; replaced++ {
			edited(findCulprit(view).culprits[0], func(s *cluster.Server) { s.Standing = cluster.Limping })(view)
		}
		if replaced != c.replaced {
			t.Errorf("%+v: %d were replaced", c, replaced)
		}
	}
}
