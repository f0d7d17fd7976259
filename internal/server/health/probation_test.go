package health

import (
	"testing"
	"time"

	"stayline/internal/base/loop/looptest"
	"stayline/internal/cluster"
	"stayline/internal/server/part/parttest"
	"stayline/internal/store"
)

func TestOnlyALongLapseBeginsALongProbationAgain(t *testing.T) {
	for lapse, want := range map[time.Duration]bool{stallTime / 10: true, stallTime: false} {
		clock, view, steady := looptest.New(), parttest.View(3), false
		edited(1, func(s *cluster.Server) { s.Standing = cluster.OnProbation })(view)
		env := parttest.Env(clock, view, 1, parttest.Session(func(store.Txn, func(store.Result)) { steady = true }))
		entry := Entry{Env: env, Outages: NewOutages(env, func(time.Time) {}), SteadyAfter: time.Minute}
		for range 4 {
			entry.Outages.SetLeased(true)
			clock.Advance(20 * time.Second)
			entry.Publish()
			entry.Outages.SetLeased(false)
			clock.Advance(lapse)
		}
		if steady != want {
			t.Errorf("with lapses of %v, it became steady: %t", lapse, steady)
		}
	}
}
