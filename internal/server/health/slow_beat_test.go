package health

import (
	"testing"
	"time"

	"stayline/internal/base/loop/looptest"
	"stayline/internal/server/part/parttest"
)

func TestASlowWriteLetsOnlyIdleAddressesGoHome(t *testing.T) {
	clock, quick, slow := looptest.New(), false, false
	env := parttest.Env(clock, parttest.View(2), 1, parttest.Dead)
	outages := NewOutages(env, func(time.Time) {})
	outages.SetLeased(true)
	NewHeartbeat(HeartbeatConfig{
		Env: env, Entry: new(Entry), Outages: outages, Reach: NewReach(ReachConfig{Env: env}), OnQuick: func() { quick = true }, OnSlow: func() { slow = true },
		Store: func(_ time.Time, done func()) { clock.After(2*env.QuickWrite(), done) },
	}).Beat()
	if clock.Advance(time.Second); quick || !slow {
		t.Errorf("quick: %t; slow: %t", quick, slow)
	}
}
