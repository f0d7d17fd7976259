package sim

import (
	"testing"
	"time"

	"stayline/internal/base/codec"
	"stayline/internal/cluster"
	"stayline/internal/lab/trace"
)

func TestServersAccountForAnOutageWithoutATakeover(t *testing.T) {
	tell(t, func(s *stage) {
		_, carrier := s.call(s.alice, outside, s.carrier)
		s.loseMajority(3 * time.Second)
		s.pause(6 * time.Second)
		calls, accounts := 0, s.world.store.core.Changes(cluster.OutagePrefix, 0)
		for _, entry := range accounts {
			outage, err := codec.Decode[cluster.Outage](entry.Value)
			if calls += outage.Calls; err != nil || outage.Until.Sub(outage.From).Round(time.Second) != 3*time.Second {
				t.Errorf("an account is %+v: %v", outage, err)
			}
		}
		if len(accounts) != 4 || calls != 1 {
			t.Errorf("%d accounts name %d calls", len(accounts), calls)
		}
		carrier.HangUp(trace.HungUp)
	})
}
