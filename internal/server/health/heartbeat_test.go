package health

import (
	"testing"
	"time"

	"stayline/internal/base/loop"
	"stayline/internal/base/loop/looptest"
	"stayline/internal/base/trouble"
	"stayline/internal/cluster"
	"stayline/internal/server/part/parttest"
)

func TestOnlyAServerThatHasOrCouldGetWorkAsksToBeReplaced(t *testing.T) {
	for _, c := range []struct{ working, steady bool }{{false, false}, {true, false}, {false, true}} {
		clock, view := looptest.New(), parttest.View(2)
		view.Servers[1] = cluster.Server{Incarnation: 1, Steady: c.steady}
		env := parttest.Env(clock, view, 1, parttest.Dead)
		outages := NewOutages(env, func(time.Time) {})
		outages.SetLeased(true)
		var asked, named bool
		h := NewHeartbeat(HeartbeatConfig{
			Env: env, SteadyAfter: time.Second, Outages: outages, Reach: NewReach(ReachConfig{Env: env}), Working: func() bool { return c.working },
			Store: func(time.Time, func()) {}, AskReplacement: func() { asked = true }, Raise: func(trouble.Kind, string) { named = true },
		})
		h.Beat()
		loop.Every(clock, ProbeEvery, h.AskIfStalled)
		if clock.Advance(2 * stallAfter); asked != (c.working || c.steady) || !named {
			t.Errorf("%+v: asked: %t; named the trouble: %t", c, asked, named)
		}
	}
}
