package priority

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// crowd queues count pieces of work at a running valve, and returns how to learn which have been done.
func crowd(t *testing.T, v *Valve, count int) (done func() []int) {
	var mu sync.Mutex
	var order []int
	for i := range count {
		v.Queue(1, func() {
			mu.Lock()
			defer mu.Unlock()
			order = append(order, i)
		})
	}
	go v.Run(t.Context())
	return func() []int {
		mu.Lock()
		defer mu.Unlock()
		return slices.Clone(order)
	}
}

func TestAnIdleProcessTakesACrowdQuicklyAndInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := NewValve()
		done := crowd(t, v, 60000)
		if v.Pass(1) {
			t.Error("new work went ahead of the crowd")
		}
		if time.Sleep(time.Second); len(done()) != 60000 || !slices.IsSorted(done()) {
			t.Errorf("%d were done", len(done()))
		}
	})
}

func TestANarrowValveLetsATrickleThrough(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := NewValve()
		v.Narrow(time.Second)
		done := crowd(t, v, 10000)
		if time.Sleep(time.Second - turn/2); len(done()) < 500 || len(done()) > 1000 {
			t.Errorf("%d were done in a second", len(done()))
		}
		if time.Sleep(time.Second); len(done()) != 10000 {
			t.Errorf("%d were done a second later", len(done()))
		}
	})
}

func TestOrdinaryLoadNeverWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := NewValve()
		go v.Run(t.Context())
		v.Narrow(time.Hour)
		for i := range 1000 {
			if time.Sleep(4 * time.Millisecond); !v.Pass(1) {
				t.Fatalf("piece %d had to wait", i)
			}
		}
	})
}

func TestLateTurnsNarrowTheValveButNotForEver(t *testing.T) { synctest.Test(t, lateTurns) }

func lateTurns(t *testing.T) {
	v := NewValve()
	for range 100000 {
		v.Queue(1, nil)
	}
	wide := 0
	for range 30 {
		wide = len(v.take(0, 0))
	}
	if got := len(v.take(0, 2*lateBy)); got > wide/2 {
		t.Errorf("after a late turn %d went through, and %d before", got, wide)
	}
	if got := len(v.take(0, time.Second)); got != leastWidth {
		t.Errorf("after a stall %d went through", got)
	}
	time.Sleep(4 * time.Second)
	if got := len(v.take(0, time.Second)); got < firstWidth {
		t.Errorf("after a long wait %d went through", got)
	}
}

func TestNothingPassesWorkThatHasBeenAdmittedAndIsNotDone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v, finish := NewValve(), make(chan struct{})
		v.Queue(1, func() { <-finish })
		go v.Run(t.Context())
		if time.Sleep(2 * turn); v.Pass(1) {
			t.Error("new work went ahead")
		}
		close(finish)
		if synctest.Wait(); !v.Pass(1) {
			t.Error("new work waits for nothing")
		}
	})
}
