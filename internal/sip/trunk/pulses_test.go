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

func TestOnlySoManyOfATrunksDialogsGetPulses(t *testing.T) {
	view := &cluster.View{Servers: map[ident.Incarnation]cluster.Server{1: {Incarnation: 1}, 2: {Incarnation: 2}}}
	for want, spec := range map[int]directory.Trunk{
		64: {},
		4:  {ReinvitesPerSecond: 50},
		90: {ReinvitesPerSecond: 50, MaxProbedCalls: new(90)},
		0:  {MaxProbedCalls: new(0)},
	} {
		m, now := New(Config{}), time.Unix(1, 0)
		m.dir, m.view = oneTrunk{spec: spec}, view
		for range 10 {
			now = now.Add(time.Second)
			for i := range 100 {
				if may := m.MayPulse("main", fmt.Sprint(i), now); may != (i < want) {
					t.Fatalf("dialog %d of %d: %t", i, want, may)
				}
			}
		}
		if now = now.Add(2 * pulseKept); m.MayPulse("main", "later", now) != (want > 0) {
			t.Errorf("one of %d places is kept for a dialog that no longer asks", want)
		}
	}
}
