package loop

import (
	"container/heap"
	"time"
)

// timers are the functions that a loop is to run later, soonest first. Most are cancelled, and none costs the runtime
// a timer or a goroutine. Only the loop uses them.
type timers struct {
	start   time.Time
	pending timerHeap
	made    uint64
	alarm   *time.Timer
	alarmAt time.Duration // When it was last set to ring.
}

type timer struct {
	at    time.Duration // Since start.
	order uint64
	place int // In the heap, or -1.
	run   func()
}

func newTimers() timers { return timers{start: time.Now(), alarm: time.NewTimer(0)} }

func (ts *timers) now() time.Duration { return time.Since(ts.start) }

func (ts *timers) add(d time.Duration, f func()) (cancel func()) {
	ts.made++
	now := ts.now()
	t := &timer{at: now + min(max(d, 0), never-now), order: ts.made, run: f}
	heap.Push(&ts.pending, t)
	return func() {
		if t.run = nil; t.place >= 0 {
			heap.Remove(&ts.pending, t.place)
		}
	}
}

const never time.Duration = 1<<63 - 1

// appendDue takes those that were due at a moment. Each can still be cancelled.
func (ts *timers) appendDue(batch []func(), at time.Duration) []func() {
	for len(ts.pending) > 0 && ts.pending[0].at <= at {
		batch = append(batch, heap.Pop(&ts.pending).(*timer).fire)
	}
	return batch
}

func (t *timer) fire() {
	if f := t.run; f != nil {
		t.run = nil
		f()
	}
}

// ringing receives when the soonest is due, and at times before.
func (ts *timers) ringing() <-chan time.Time {
	if now := ts.now(); len(ts.pending) > 0 && (ts.alarmAt <= now || ts.pending[0].at < ts.alarmAt) {
		ts.alarmAt = ts.pending[0].at
		ts.alarm.Reset(ts.alarmAt - now)
	}
	return ts.alarm.C
}

// drop lets go of all that the functions reach, which may be a whole call.
func (ts *timers) drop() {
	for _, t := range ts.pending {
		t.run, t.place = nil, -1
	}
	ts.pending = nil
}

type timerHeap []*timer

func (h timerHeap) Len() int { return len(h) }

func (h timerHeap) Less(i, j int) bool {
	return h[i].at < h[j].at || h[i].at == h[j].at && h[i].order < h[j].order
}

func (h timerHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].place, h[j].place = i, j
}

func (h *timerHeap) Push(x any) {
	t := x.(*timer)
	t.place, *h = len(*h), append(*h, t)
}

func (h *timerHeap) Pop() any {
	last := len(*h) - 1
	t := (*h)[last]
	(*h)[last], *h, t.place = nil, (*h)[:last], -1
	return t
}
