// Package loop runs event-driven code on one goroutine, so that it needs no locks and a simulation
// can drive it with a virtual clock.
package loop

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/base/priority"
	"stayline/internal/base/queue"
)

const (
	// A loop that is backlog functions behind goes ahead of the process's other work, most of which only adds to that.
	backlog     = 2048
	followEvery = 16
)

// Loop runs functions one at a time, in the order posted but for Hurry.
type Loop interface {
	Now() time.Time
	// Post may be called from any goroutine, and never blocks or refuses. It is for completions,
	// whose number is bounded by the work in flight.
	Post(f func())
	// Hurry is Post for leases and takeovers. f goes ahead of all that was merely posted.
	Hurry(f func())
	// HurryAfter is Hurry after a short wait.
	HurryAfter(d time.Duration, f func())
	// After runs f on the loop. Both After and cancel are called on the loop; f never runs after cancel.
	After(d time.Duration, f func()) (cancel func())
	// Behind reports whether so much waits that work is worth gathering for Each. It is called on the loop.
	Behind() bool
	// Each calls f for 0 to n-1, perhaps on several cores at once, and returns when all have. It is called on the loop.
	Each(n int, f func(i int))
	// Lag returns at most how long anything that was posted has waited so far. It is called on the loop.
	Lag() time.Duration
	// Progress says that a function with much to do has finished a part of it, and so does not hang.
	Progress()
}

// Real is a Loop on the machine's clock.
type Real struct {
	waiting, urgent *queue.Queue[func()]
	wake            func() // Tells the loop that something waits.
	turns           *Turns // Nil for a loop that always runs at once.
	timers          timers
	// running numbers the function that the loop is in, and is 0 while it is idle. seen and looks are Look's.
	running, parts atomic.Uint64
	seen           [2]uint64
	looks          int

	// All that was posted before doneUntil has run. The present batch was taken at takenAt, and its timers begin at firstTimer.
	// The times are those of the timers' clock, and zero while the loop is idle.
	doneUntil, takenAt time.Duration
	firstTimer         int

	crew      crew
	batchSize int
	count     uint64 // Of the functions run.
	escort    priority.Escort
}

// New returns a loop that runs nothing until Run is called.
func New() *Real {
	l := &Real{waiting: queue.New[func()](), urgent: queue.New[func()](), timers: newTimers(), crew: newCrew()}
	l.wake = l.waiting.Wake
	return l
}

// NewInTurns is New for a loop that works in turns while it is busy.
func NewInTurns() (*Real, *Turns) {
	l := New()
	l.turns = newTurns()
	return l, l.turns
}

// NewFollower is New for a loop that another keeps posting to. It is one of that loop's outputs.
func NewFollower(of *Turns) *Real {
	l := New()
	l.wake = of.Output(l.waiting.Wake)
	return l
}

// Now implements Loop.
func (*Real) Now() time.Time { return clock.Now() }

// Post implements Loop.
func (l *Real) Post(f func()) { l.Offer(f, queue.NoLimit) }

// Hurry implements Loop.
func (l *Real) Hurry(f func()) { l.urgent.Add(f, queue.NoLimit) }

// HurryAfter implements Loop.
func (l *Real) HurryAfter(d time.Duration, f func()) { time.AfterFunc(d, func() { l.Hurry(f) }) }

// Offer is Post for input from the network: it drops f and returns false when limit functions already wait.
func (l *Real) Offer(f func(), limit int) bool {
	defer l.wake()
	return l.waiting.Put(f, limit)
}

// After implements Loop.
func (l *Real) After(d time.Duration, f func()) func() { return l.timers.add(d, f) }

// Lag implements Loop.
func (l *Real) Lag() time.Duration {
	if l.doneUntil == 0 {
		return 0
	}
	return l.timers.now() - l.doneUntil
}

// Progress implements Loop.
func (l *Real) Progress() { l.parts.Add(1) }

// Look returns how many earlier looks found the loop where it is now. It is for one goroutine.
func (l *Real) Look() int {
	at := [2]uint64{l.running.Load(), l.parts.Load()}
	if l.looks++; at[0] == 0 || at != l.seen {
		l.seen, l.looks = at, 0
	}
	return l.looks
}

// Run serves the loop until ctx ends. What still waits then is dropped, and so is everything posted later.
func (l *Real) Run(ctx context.Context) {
	var helpers sync.WaitGroup
	for range l.crew.size {
		helpers.Go(func() { l.crew.help(ctx) })
	}
	for batch := []func(){}; ctx.Err() == nil; {
		l.await(ctx)
		for batch = l.take(batch); len(batch) > 0 && ctx.Err() == nil; batch = l.take(batch) {
			l.runBatch(ctx, batch)
		}
		l.turns.end()
		l.running.Store(0)
		l.doneUntil, l.takenAt = 0, 0
	}
	l.timers.drop()
	l.waiting.Close()
	l.urgent.Close()
	helpers.Wait() // Deferred, it would turn a panic into a hang.
}

// await returns when a turn is to begin. What is hurried does not wait for that.
func (l *Real) await(ctx context.Context) {
	var (
		posted, begin <-chan struct{}
		alarm         <-chan time.Time
	)
	if l.turns.Busy() {
		begin, alarm = l.turns.begin, l.turns.ownBeat()
	} else {
		posted, alarm = l.waiting.Ready(), l.timers.ringing()
	}
	for {
		select {
		case <-ctx.Done():
		case <-posted:
		case <-begin:
		case <-alarm:
		case <-l.urgent.Ready():
			if l.runUrgent(ctx); posted == nil && l.turns.Busy() {
				l.running.Store(0)
				continue
			}
		}
		return
	}
}

// take puts a timer after all that was posted before it was due, such as the answer that it waits for.
func (l *Real) take(spare []func()) []func() {
	now := l.timers.now()
	posted := l.waiting.Take(spare)
	l.doneUntil, l.takenAt, l.firstTimer = cmp.Or(l.takenAt, now), now, len(posted)
	return l.timers.appendDue(posted, now)
}

func (l *Real) runBatch(ctx context.Context, batch []func()) {
	l.batchSize = len(batch)
	behind := len(batch) >= backlog
	for i, f := range batch {
		if behind && i%followEvery == 0 {
			l.escort.Follow()
		}
		if i == l.firstTimer {
			l.doneUntil = l.takenAt
		}
		select {
		case <-l.urgent.Ready():
			l.runUrgent(ctx)
		default:
		}
		l.run(ctx, f)
	}
	if behind {
		l.escort.Leave()
	}
	clear(batch)
}

func (l *Real) runUrgent(ctx context.Context) {
	for _, f := range l.urgent.Take(nil) {
		l.run(ctx, f)
	}
}

func (l *Real) run(ctx context.Context, f func()) {
	if ctx.Err() == nil {
		l.count++
		l.running.Store(l.count)
		f()
		l.turns.count()
	}
}
