package loop

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/base/priority"
)

// Waking a thread and writing to a socket cost the same for one message as for twenty. journal/turns.md has the gains.
const (
	// A loop is busy while it runs busyAt functions in each busyWindow, which some 200 new calls a second bring.
	busyAt     = 500
	busyWindow = 100 * time.Millisecond
	// holdLimit is the longest that an output waits for a loop which is stuck in one function, and the loop for a stuck reader.
	holdLimit = 5 * priority.Beat
)

// Turns has a busy loop work in turns. Each begins on a beat with one reading of the input, runs all that waits, and
// ends with one flush of each output. A quiet loop runs and sends at once, and so does any loop during priority.Rush.
// A nil *Turns is never busy.
type Turns struct {
	busy    atomic.Bool
	led     atomic.Bool   // Lead keeps the beat.
	begin   chan struct{} // The input has been read.
	overdue *time.Timer

	// Only the loop uses these.
	beat            *time.Timer
	window, flushed time.Time
	ran             int

	mu      sync.Mutex
	holding bool
	due     []*output
}

type output struct {
	flush func()
	due   bool // Under the lock of its Turns.
}

func newTurns() *Turns {
	t := &Turns{begin: make(chan struct{}, 1), beat: time.NewTimer(0)}
	t.overdue = time.AfterFunc(holdLimit, func() {
		t.flush(false)
		t.signal()
	})
	return t
}

// Busy reports whether the loop works in turns now.
func (t *Turns) Busy() bool { return t != nil && t.busy.Load() && !priority.Rushing() }

// Output returns a function that has flush called: at once, or at the end of the turn while the loop is busy. Any
// goroutine may call it. flush must not block, and may run on any goroutine.
func (t *Turns) Output(flush func()) (request func()) {
	if t == nil {
		return flush
	}
	o := &output{flush: flush}
	return func() {
		if !t.hold(o) {
			flush()
		}
	}
}

func (t *Turns) hold(o *output) bool {
	if !t.Busy() {
		return false
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.holding && !o.due {
		o.due, t.due = true, append(t.due, o)
	}
	return t.holding
}

// Lead calls read on each beat and then begins the turn, for as long as the loop is busy. read reports whether it has
// left input, and is then called again at once. It is for one goroutine, which never waits for the loop.
func (t *Turns) Lead(ctx context.Context, read func() (more bool)) {
	if !t.Busy() {
		return
	}
	t.led.Store(true)
	for t.Busy() && ctx.Err() == nil {
		time.Sleep(clock.UntilBeat(priority.Beat))
		for began := time.Now(); read() && ctx.Err() == nil; {
			if time.Since(began) > priority.Beat {
				t.signal()
			}
		}
		t.signal()
	}
	t.led.Store(false)
	t.signal()
}

func (t *Turns) signal() {
	select {
	case t.begin <- struct{}{}:
	default:
	}
}

// ownBeat returns nil while the beat is Lead's.
func (t *Turns) ownBeat() <-chan time.Time {
	if t.led.Load() {
		return nil
	}
	t.beat.Reset(clock.UntilBeat(priority.Beat))
	return t.beat.C
}

// count follows each function. A turn that lasts longer than a beat flushes on its way.
func (t *Turns) count() {
	if t == nil {
		return
	}
	if t.ran++; t.ran%8 == 0 && t.busy.Load() && time.Since(t.flushed) > 2*priority.Beat {
		t.end()
	}
}

// end finishes a turn, and judges whether the loop is busy.
func (t *Turns) end() {
	if t == nil {
		return
	}
	wasBusy := t.busy.Load()
	t.flushed = time.Now()
	if lasted := t.flushed.Sub(t.window); lasted >= busyWindow {
		t.busy.Store(time.Duration(t.ran)*(busyWindow/busyAt) >= lasted)
		t.window, t.ran = t.flushed, 0
	}
	if busy := t.Busy(); busy || wasBusy {
		t.flush(busy)
	}
}

// flush says whether later requests are to wait.
func (t *Turns) flush(holding bool) {
	t.mu.Lock()
	due := t.due
	for _, o := range due {
		o.due = false
	}
	if t.due, t.holding = nil, holding; holding {
		t.overdue.Reset(holdLimit)
	}
	t.mu.Unlock()
	for _, o := range due {
		o.flush()
	}
}
