package trunk

import (
	"fmt"
	"testing"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	"stayline/internal/provision/directory"
)

type oneTrunk struct {
	directory.Directory
	spec directory.Trunk
}

func (d oneTrunk) Trunk(string) (directory.Trunk, bool) { return d.spec, true }

func TestATrunksSilentDialogsShareItsPlacesForPulses(t *testing.T) {
	view := &cluster.View{Servers: map[ident.Incarnation]cluster.Server{1: {Incarnation: 1}, 2: {Incarnation: 2}}}
	for want, spec := range map[float64]directory.Trunk{
		100.0 / 64: {},
		100.0 / 4:  {ReinvitesPerSecond: 50},
		1:          {ReinvitesPerSecond: 50, MaxProbedCalls: new(100)},
		0:          {MaxProbedCalls: new(0)},
	} {
		m, now := New(Config{}), time.Unix(1, 0)
		m.dir, m.view = oneTrunk{spec: spec}, view
		for round := range 10 {
			now = now.Add(time.Duration(want * float64(time.Second)))
			for i := range 100 {
				if crowd := m.PulseCrowd("main", fmt.Sprint(i), now); round > 0 && crowd != want {
					t.Fatalf("dialog %d has a crowd of %v, not %v", i, crowd, want)
				}
			}
		}
		if crowd := m.PulseCrowd("main", "later", now.Add(2*sharedFor)); crowd != min(want, 1) {
			t.Errorf("a crowd of %v is left of %v that no longer ask", crowd, want)
		}
	}
}

func TestPlacesStaySharedWhileTheirDialogsComeAndGo(t *testing.T) {
	p, now := &pulsed{askedAt: map[string]time.Time{}}, time.Unix(1, 0)
	p.crowd("first", 1, now)
	p.crowd("second", 1, now)
	if crowd := p.crowd("first", 1, now.Add(sharedFor/2)); crowd != leastShared {
		t.Errorf("the crowd is %v", crowd)
	}
}
