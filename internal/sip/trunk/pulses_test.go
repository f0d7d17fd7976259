package trunk

import (
	"fmt"
	"testing"
	"time"

	"stayline/internal/provision/directory"
)

type oneTrunk struct {
	directory.Directory
	spec directory.Trunk
}

func (d oneTrunk) Trunk(string) (directory.Trunk, bool) { return d.spec, true }

func TestOnlyAFewOfATrunksDialogsGetPulses(t *testing.T) {
	m, now := New(Config{}), time.Unix(1, 0)
	m.dir = oneTrunk{}
	for range 10 {
		now = now.Add(time.Second)
		for i := range 100 {
			if may := m.MayPulse("main", fmt.Sprint(i), now); may != (i < maxPulsed) {
				t.Fatalf("dialog %d: %t", i, may)
			}
		}
	}
	if now = now.Add(2 * pulseKept); !m.MayPulse("main", "later", now) {
		t.Error("a place is kept for a dialog that no longer asks")
	}
	if m.dir = (oneTrunk{spec: directory.Trunk{ReinvitesPerSecond: 50}}); m.MayPulse("main", "later", now) {
		t.Error("a carrier that limits our requests gets pulses")
	}
}
