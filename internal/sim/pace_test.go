package sim

import (
	"slices"
	"testing"
	"time"

	"stayline/internal/base/limit"
	"stayline/internal/provision/directory"
)

func TestASoleHeirUsesItsCarriersWholeRateAndNoMore(t *testing.T) {
	const calls = 12
	tellEach(t, Plan{}, []int{2, 3}, func(s *stage, rate int) {
		file := provisioning()
		file.Trunks[0].ReinvitesPerSecond = limit.Positive(rate)
		s.world.changed = build(file).(*directory.Snapshot)
		var callers, carriers []*end
		for range calls {
			caller, carrier := s.call(s.alice, outside, s.carrier)
			callers, carriers = append(callers, caller), append(carriers, carrier)
		}
		s.crashHolderOf(callers[0])
		var times []time.Duration
		waiting, limit := slices.Clone(carriers), calls*time.Second/time.Duration(rate)+3*time.Second
		if !s.await(limit, func() bool {
			waiting = slices.DeleteFunc(waiting, (*end).reinvited)
			times = append(times, slices.Repeat([]time.Duration{s.world.now}, calls-len(waiting)-len(times))...)
			return len(waiting) == 0
		}) {
			s.broken("%d ends have had no re-INVITE after %v", len(waiting), limit)
		}
		for i := rate; i < len(times); i++ {
			if times[i]-times[i-rate] < time.Second {
				s.broken("over %d re-INVITEs came in the second from %v", rate, times[i-rate])
			}
		}
		for i, carrier := range carriers {
			s.hangUp(carrier, callers[i])
		}
	})
}
