package router

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"stayline/internal/base/ident"
)

func TestOnlyRoutesInUseAreKept(t *testing.T) {
	r := newRig().Routes
	for _, id := range []ident.CallID{"idle", "asked for", "heard of"} {
		r.Learn(id, heir, 2)
	}
	for turn := range 4 {
		r.ForgetIdle()
		if known := r.Epoch("idle") == 2; known != (turn == 0) {
			t.Errorf("turn %d: the idle route is known: %v", turn, known)
		}
		if owner, _ := r.Owner("asked for"); owner != heir {
			t.Errorf("turn %d: a route that is asked for leads to %d", turn, owner)
		}
		if r.Learn("heard of", lost, 1); r.Epoch("heard of") != 2 {
			t.Errorf("turn %d: an older epoch has replaced a newer", turn)
		}
	}
}

// BenchmarkRoutesOfABusyServer reports what two minutes at 3,000 calls a second cost the collector, and the loop to forget.
func BenchmarkRoutesOfABusyServer(b *testing.B) {
	report := func(unit string, f func()) {
		began := time.Now()
		f()
		b.ReportMetric(time.Since(began).Seconds()*1000, unit)
	}
	for b.Loop() {
		r := newRig().Routes
		for minute := range 2 {
			r.ForgetIdle()
			for i := range 60 * 3000 {
				r.Learn(ident.CallID(fmt.Sprintf("%d%023x", minute, i)), heir, 1)
			}
		}
		runtime.GC()
		report("ms/collection", runtime.GC)
		report("ms/forgetting", r.ForgetIdle)
	}
}
