package loop

import (
	"context"
	"runtime"
	"testing"
	"time"
	"weak"
)

func TestABacklogRunsInOrderAndOfferIsBounded(t *testing.T) {
	l := New()
	ctx, stop := context.WithCancel(t.Context())
	var ran int
	for i := range 2 * backlog {
		l.Post(func() {
			if ran++; ran != i+1 {
				t.Errorf("function %d ran as number %d", i+1, ran)
			}
		})
	}
	if l.Offer(func() { t.Error("a refused function ran") }, 2*backlog) {
		t.Error("a full loop took more")
	}
	l.Post(stop)
	l.Run(ctx)
	if ran != 2*backlog || l.Offer(func() {}, 1) {
		t.Errorf("%d functions ran, or the stopped loop took another", ran)
	}
}

func TestAnEndedLoopLetsGoOfWhatItsTimersReach(t *testing.T) {
	l := New()
	ctx, stop := context.WithCancel(t.Context())
	state := new([1024]byte)
	watched := weak.Make(state)
	l.After(time.Hour, func() { t.Error("a timer ran after its loop had ended", state[0]) })
	l.After(0, func() { t.Error("a cancelled timer ran") })()
	l.After(time.Millisecond, stop)
	l.Run(ctx)
	for deadline := time.Now().Add(30 * time.Second); watched.Value() != nil; runtime.GC() {
		if time.Now().After(deadline) {
			t.Fatal("it is still in memory")
		}
	}
	runtime.KeepAlive(l)
}
