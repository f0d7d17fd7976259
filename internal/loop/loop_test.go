package loop

import (
	"context"
	"testing"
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
