package loop

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"stayline/internal/base/priority"
)

// turning is a loop in turns with one output, in virtual time.
type turning struct {
	*Real
	turns   *Turns
	request func()
	flushes atomic.Int64
}

func inTurns(t *testing.T, test func(t *testing.T, l *turning)) {
	synctest.Test(t, func(t *testing.T) {
		l := &turning{}
		l.Real, l.turns = NewInTurns()
		l.request = l.turns.Output(func() { l.flushes.Add(1) })
		go l.Run(t.Context())
		test(t, l)
	})
}

// load posts a function that sends at each interval, and returns the longest that one waited.
func (l *turning) load(every, lasting time.Duration) time.Duration {
	var longest atomic.Int64
	for range lasting / every {
		time.Sleep(every)
		posted := time.Now()
		l.Post(func() {
			longest.Store(max(longest.Load(), int64(time.Since(posted))))
			l.request()
		})
	}
	synctest.Wait()
	return time.Duration(longest.Load())
}

const busily, quietly = busyWindow / busyAt / 2, busyWindow / busyAt * 2

func (l *turning) becomeBusy() { l.load(busily, 2*busyWindow) }

func TestOnlyABusyLoopWorksInTurns(t *testing.T) {
	inTurns(t, func(t *testing.T, l *turning) {
		for range 2 {
			l.flushes.Store(0)
			if waited := l.load(quietly, time.Second); waited != 0 || l.flushes.Load() != int64(time.Second/quietly) {
				t.Fatalf("a quiet loop waited for %v, and flushed %d times", waited, l.flushes.Load())
			}
			l.becomeBusy()
			l.flushes.Store(0)
			beats := int64(time.Second / priority.Beat)
			if waited := l.load(busily, time.Second); waited > priority.Beat || l.flushes.Load() < beats-1 || l.flushes.Load() > beats+1 {
				t.Fatalf("a busy loop waited for %v, and flushed %d times in %d beats", waited, l.flushes.Load(), beats)
			}
			time.Sleep(3 * busyWindow)
		}
	})
}

func TestATakeoverWaitsForNoBeat(t *testing.T) {
	defer priority.Rush(-100 * 365 * 24 * time.Hour) // Virtual time begins in 2000.
	inTurns(t, func(t *testing.T, l *turning) {
		l.becomeBusy()
		var ran atomic.Int64
		l.Hurry(func() { ran.Add(1) })
		if synctest.Wait(); ran.Load() != 1 {
			t.Fatal("a hurried function waits")
		}
		l.request()
		l.Post(func() { ran.Add(1) })
		l.flushes.Store(0)
		priority.Rush(time.Second)
		l.Hurry(func() {})
		if synctest.Wait(); ran.Load() != 2 || l.flushes.Load() == 0 {
			t.Fatalf("as a rush began, %d functions had run, with %d flushes", ran.Load(), l.flushes.Load())
		}
		l.flushes.Store(0)
		if waited := l.load(busily, time.Second/2); waited != 0 || l.flushes.Load() != int64(time.Second/2/busily) {
			t.Fatalf("in a rush the loop waited for %v, and flushed %d times", waited, l.flushes.Load())
		}
	})
}

func TestAStuckLoopHoldsNoOutputOrFollowerBack(t *testing.T) {
	inTurns(t, func(t *testing.T, l *turning) {
		follower := NewFollower(l.turns)
		go follower.Run(t.Context())
		l.becomeBusy()
		var followed atomic.Bool
		l.Post(func() {
			l.flushes.Store(0)
			l.request()
			follower.Post(func() { followed.Store(true) })
			<-t.Context().Done()
		})
		time.Sleep(holdLimit + priority.Beat)
		if l.request(); l.flushes.Load() != 2 || !followed.Load() {
			t.Fatalf("%d flushes of 2, and the follower ran: %v", l.flushes.Load(), followed.Load())
		}
	})
}

func TestALongTurnFlushesOnItsWay(t *testing.T) {
	inTurns(t, func(t *testing.T, l *turning) {
		l.becomeBusy()
		l.flushes.Store(0)
		for range time.Second / busily {
			l.Post(func() {
				l.request()
				time.Sleep(busily)
			})
		}
		time.Sleep(time.Second)
		if flushes := l.flushes.Load(); flushes < int64(time.Second/priority.Beat/3) || flushes > int64(time.Second/priority.Beat) {
			t.Fatalf("%d flushes in a second", flushes)
		}
		time.Sleep(time.Second)
	})
}

func TestWhatIsReadOnABeatIsAnsweredOnIt(t *testing.T) {
	inTurns(t, func(t *testing.T, l *turning) {
		l.becomeBusy()
		var reads, late atomic.Int64
		var readAt atomic.Pointer[time.Time]
		answer := l.turns.Output(func() { late.Add(int64(time.Since(*readAt.Load()))) })
		leading, stop := context.WithCancel(t.Context())
		go l.turns.Lead(leading, func() bool {
			time.Sleep(priority.Beat / 4)
			if reads.Add(1) > 1 { // The loop was still waiting for a beat of its own.
				readAt.Store(new(time.Now()))
				l.Post(answer)
			}
			return false
		})
		l.flushes.Store(0)
		l.load(busily, time.Second)
		if beats := int64(time.Second / priority.Beat); reads.Load() < beats-1 || late.Load() != 0 || l.flushes.Load() > beats+2 {
			t.Fatalf("%d reads, answered %v late in all, with %d flushes", reads.Load(), time.Duration(late.Load()), l.flushes.Load())
		}
		stop()
		if waited := l.load(busily, time.Second); waited > 2*priority.Beat {
			t.Fatalf("without its reader the loop waited for %v", waited)
		}
	})
}

func TestAStuckReaderDoesNotStopTheLoop(t *testing.T) {
	inTurns(t, func(t *testing.T, l *turning) {
		l.becomeBusy()
		go l.turns.Lead(t.Context(), func() bool {
			<-t.Context().Done()
			return false
		})
		l.flushes.Store(0)
		if l.load(busily, time.Second); l.flushes.Load() < int64(time.Second/holdLimit)-1 {
			t.Fatalf("%d flushes in a second", l.flushes.Load())
		}
	})
}
