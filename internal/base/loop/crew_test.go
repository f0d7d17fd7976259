package loop

import (
	"context"
	"slices"
	"testing"
)

func TestEachDoesEveryPieceOnceBeforeItReturns(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	l := New()
	l.Post(func() {
		defer stop()
		for n := range 300 {
			done := make([]int, n)
			if l.Each(n, func(i int) { done[i]++ }); !slices.Equal(done, slices.Repeat([]int{1}, n)) {
				t.Errorf("of %d pieces it did %v", n, done)
			}
		}
	})
	l.Run(ctx)
}

func TestWhatIsHurriedGoesAheadOfABatch(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	l := New()
	var order []int
	for i := range 3 {
		l.Post(func() {
			if order = append(order, i); i == 0 {
				l.Hurry(func() { order = append(order, -1) })
			}
		})
	}
	l.Post(stop)
	if l.Run(ctx); !slices.Equal(order, []int{0, -1, 1, 2}) {
		t.Errorf("it ran %v", order)
	}
}
