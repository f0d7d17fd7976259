package plan_test

import (
	"testing"

	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	"stayline/internal/server/plan"
)

func TestServersWhosePhonesIgnoreProbesRelieveAndStandBy(t *testing.T) {
	view := steadyCluster(3)
	for inc := range view.Servers {
		change(view, inc, func(s *cluster.Server) { s.Ends = cluster.NeverAnswered })
	}
	if p := plan.New(view); p.Relief(view.Addresses[ip(1, 1)]) == 0 || len(p.Standbys(ip(1, 1))) == 0 {
		t.Errorf("the heir is %d, and the standbys are %v", p.Relief(view.Addresses[ip(1, 1)]), p.Standbys(ip(1, 1)))
	}
}

func TestAServerWithoutASessionIsGivenNoAddressOfThatFamily(t *testing.T) {
	view := steadyCluster(3)
	change(view, 2, func(s *cluster.Server) { s.Unrouted = "IPv4" })
	inherit(view, ip(2, 1), 3)
	p := plan.New(view)
	if _, goes := p.Home(view.Addresses[ip(2, 1)]); goes {
		t.Error("its own address goes home")
	}
	for _, heir := range p.Heirs(1) {
		if heir.To != 3 {
			t.Errorf("%s goes to %d", heir.IP, heir.To)
		}
	}
}

func TestAServerThatCannotStandInIsNoStandby(t *testing.T) {
	for _, unable := range []ident.Incarnation{2, 3} {
		view := steadyCluster(3)
		change(view, unable, func(s *cluster.Server) { s.NoStandby = true })
		if standbys := plan.New(view).Standbys(ip(1, 1)); len(standbys) != 1 || standbys[0] == unable {
			t.Errorf("without %d, the standbys are %v", unable, standbys)
		}
	}
}
