package sim

import (
	"container/heap"
	"time"
)

// epoch is the wall time at which every run starts.
var epoch = time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)

// scheduler is virtual time. Events at the same time run in the order made.
type scheduler struct {
	now    time.Duration
	events events
	made   uint64
}

type event struct {
	at    time.Duration
	order uint64
	run   func()
}

type events []*event

func (e events) Len() int      { return len(e) }
func (e events) Swap(i, j int) { e[i], e[j] = e[j], e[i] }
func (e *events) Push(x any)   { *e = append(*e, x.(*event)) }

func (e events) Less(i, j int) bool {
	return e[i].at < e[j].at || e[i].at == e[j].at && e[i].order < e[j].order
}

func (e *events) Pop() any {
	last := (*e)[len(*e)-1]
	*e = (*e)[:len(*e)-1]
	return last
}

func (s *scheduler) after(d time.Duration, run func()) {
	s.made++
	heap.Push(&s.events, &event{s.now + max(d, 0), s.made, run})
}

func (s *scheduler) step() {
	next := heap.Pop(&s.events).(*event)
	s.now = next.at
	next.run()
}

// thread is a loop.Loop that can be frozen or ended.
type thread struct {
	scheduler *scheduler
	frozen    int           // The number of freezes in force.
	thawedAt  time.Duration // When the last ends.
	ended     bool
	lag       time.Duration // How long all that is not hurried waits, if a story starves the thread.
	// begun has the rest of a handler that a freeze interrupted. Nothing overtakes that.
	begun, urgent, backlog []func()
}

func (t *thread) Now() time.Time { return epoch.Add(t.scheduler.now) }

func (t *thread) Post(f func()) { t.later(0, f) }

// Hurry overtakes what has waited for a frozen thread.
func (t *thread) Hurry(f func()) { t.HurryAfter(0, f) }

func (t *thread) HurryAfter(d time.Duration, f func()) {
	t.scheduler.after(d, func() {
		if t.ended || t.frozen == 0 {
			t.do(f)
		} else {
			t.urgent = append(t.urgent, f)
		}
	})
}

func (t *thread) After(d time.Duration, f func()) func() {
	t.later(d, func() {
		if f != nil {
			f()
		}
	})
	return func() { f = nil }
}

// Behind is true for every other millisecond, so that each story meets both ways of stepping its calls.
func (t *thread) Behind() bool { return t.scheduler.now/time.Millisecond%2 == 1 }

func (*thread) Lag() time.Duration { return 0 }
func (*thread) Progress()          {}

func (t *thread) Each(n int, f func(i int)) {
	for i := range n {
		f(i)
	}
}

func (t *thread) later(d time.Duration, f func()) { t.scheduler.after(d+t.lag, func() { t.do(f) }) }

// do runs f now, when the thread thaws, or never.
func (t *thread) do(f func()) {
	switch {
	case t.ended:
	case t.frozen > 0:
		t.backlog = append(t.backlog, f)
	default:
		f()
	}
}

// finish is do for a part of the handler that is running.
func (t *thread) finish(f func()) {
	if t.ended || t.frozen == 0 {
		t.do(f)
	} else {
		t.begun = append(t.begun, f)
	}
}

func (t *thread) running() bool { return !t.ended && t.frozen == 0 }

func (t *thread) freeze(d time.Duration) {
	t.frozen, t.thawedAt = t.frozen+1, max(t.thawedAt, t.scheduler.now+d)
	t.scheduler.after(d, func() {
		t.frozen--
		for t.running() && len(t.begun)+len(t.urgent)+len(t.backlog) > 0 {
			queue := &t.backlog
			if len(t.begun) > 0 {
				queue = &t.begun
			} else if len(t.urgent) > 0 {
				queue = &t.urgent
			}
			next := (*queue)[0]
			*queue = (*queue)[1:]
			next()
		}
	})
}

// every calls f until the thread ends.
func (t *thread) every(period time.Duration, f func()) {
	t.later(period, func() {
		f()
		t.every(period, f)
	})
}
