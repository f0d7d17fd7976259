package cluster

import (
	"net/netip"
	"testing"

	"stayline/internal/base/ident"
)

func TestTheLeaderBelongsWithTheWorkAndElseAtTheTiebreaker(t *testing.T) {
	east, west, third := Place{Site: "east"}, Place{Site: "west"}, Place{Site: "third"}
	view := View{Servers: map[ident.Incarnation]Server{1: {Place: east}, 2: {Place: west, Standing: Parted}}}
	if a, b, c := view.LeaderRank(east), view.LeaderRank(third), view.LeaderRank(west); a >= b || b >= c {
		t.Errorf("the ranks are %d, %d and %d", a, b, c)
	}
}

func TestTheLeaderLeavesADrainedSiteBeforeItsAddressesDo(t *testing.T) {
	east, west := Place{Site: "east"}, Place{Site: "west"}
	ip := netip.MustParseAddr("192.0.2.1")
	for name, c := range map[string]struct {
		neighbour, far Server
		leaves         bool
	}{
		"the whole site":      {Server{Place: east, Draining: true}, Server{Place: west}, true},
		"all that still runs": {Server{Place: east, Fenced: true}, Server{Place: west}, true},
		"one of its servers":  {Server{Place: east}, Server{Place: west}, false},
		"the whole cluster":   {Server{Place: east, Draining: true}, Server{Place: west, Draining: true}, false},
	} {
		view := View{
			Servers:   map[ident.Incarnation]Server{1: {Incarnation: 1, Place: east, Draining: true}, 2: c.neighbour, 3: c.far},
			Addresses: map[netip.Addr]Address{ip: {IP: ip, Holder: 1}},
		}
		if leaves := view.LeaderRank(east) > view.LeaderRank(west); leaves != c.leaves || view.DrainsSite(east) != c.leaves {
			t.Errorf("with %s drained, the leader leaves: %t", name, leaves)
		}
	}
}
