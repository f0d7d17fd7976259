package lease

import (
	"flag"
	"math/rand/v2"
	"testing"
	"time"
)

var noisyFor = flag.Duration("noisy", 30*time.Second, "how long TestANoisyLinkBetweenSitesCostsNoLease lasts on its virtual clock")

// The three servers reach every member across the link, which is worse than any real layout.
func TestANoisyLinkBetweenSitesCostsNoLease(t *testing.T) {
	r, b := rand.New(rand.NewPCG(1, 0)), newDistantBench(t, 8, 5, Default, 34*time.Millisecond)
	b.cut = func(int, int) bool { return r.IntN(100) == 0 }
	b.jitter = func() time.Duration { return time.Duration(r.IntN(11)) * step }
	b.run(*noisyFor)
	for _, m := range b.machines {
		if t.Logf("%s has a lease of %v", m.name(), m.holder.Lease(b.now)); m.lapses > 0 || !b.view.Live(m.holder.self) {
			t.Errorf("%s: %d lapses, live %v", m.name(), m.lapses, b.view.Live(m.holder.self))
		}
	}
}
