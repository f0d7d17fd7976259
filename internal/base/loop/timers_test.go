package loop

import (
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestTimersRunOnTimeUnlessCancelled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, random := New(), rand.New(rand.NewPCG(1, 2))
		var cancels []func()
		pending := map[int]bool{}
		var start func()
		start = func() {
			number, d := len(cancels), time.Duration(random.IntN(50))*time.Millisecond
			due := time.Now().Add(d)
			pending[number] = true
			cancels = append(cancels, l.After(d, func() {
				if !pending[number] || !time.Now().Equal(due) {
					t.Errorf("timer %d ran %v late, and was pending: %v", number, time.Since(due), pending[number])
				}
				other := len(cancels) - 1 - random.IntN(min(len(cancels), 200))
				cancels[other]()
				delete(pending, other)
				if delete(pending, number); len(cancels) < 5000 {
					start()
					start()
				}
			}))
		}
		l.After(never, func() { t.Error("the longest timer ran") })
		for range 20 {
			start()
		}
		go l.Run(t.Context())
		time.Sleep(time.Minute)
		if synctest.Wait(); len(pending) > 0 || len(cancels) < 5000 {
			t.Errorf("%d of %d timers never ran", len(pending), len(cancels))
		}
	})
}

func TestALoopThatIsBehindRunsATimerAfterWhatCameBeforeIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := New()
		var order []string
		l.After(2*time.Second, func() { order = append(order, "timeout") })
		l.Post(func() { time.Sleep(3 * time.Second) })
		go l.Run(t.Context())
		time.Sleep(time.Second)
		l.Post(func() { order = append(order, "answer") })
		time.Sleep(time.Minute)
		if synctest.Wait(); !slices.Equal(order, []string{"answer", "timeout"}) {
			t.Error(order)
		}
	})
}

// A call sets about eleven timers, and cancels most.
func BenchmarkACancelledTimerAmongMany(b *testing.B) {
	l := New()
	cancels := make([]func(), 20_000)
	for i := range cancels {
		cancels[i] = l.After(time.Hour, func() {})
	}
	for i := 0; b.Loop(); i++ {
		cancels[i%len(cancels)]()
		cancels[i%len(cancels)] = l.After(time.Minute+time.Duration(i%7)*time.Minute, func() {})
	}
}
