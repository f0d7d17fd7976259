package priority

import (
	"context"
	"runtime"
	"sync"
	"time"

	"stayline/internal/base/clock"
)

const (
	// Each turn, a valve lets its width of work through. The least is above any ordinary load.
	turn                              = 5 * time.Millisecond
	leastWidth, firstWidth, mostWidth = 4, 32, 512
	// A turn that comes lateBy late shows that goroutines are waiting for processors, or threads for cores.
	lateBy = 10 * time.Millisecond
	// For each patience that work has waited, the least width is added again. On a machine that is always late,
	// phones would otherwise give up and come again, for ever.
	patience = 250 * time.Millisecond
	// A valve that has had no turn for forgetAfter begins again.
	forgetAfter = time.Second
)

// Valve admits work that can wait only as fast as the process has processor time to spare. Go has no priorities
// among goroutines, so thousands that a crowd makes ready delay every step of a lease, a write or a takeover.
type Valve struct {
	wake chan struct{}

	mu            sync.Mutex
	width, credit int
	waiting       []admission
	working       bool // What the last turn admitted is not all done, so nothing may pass it.
	narrowUntil   time.Time
}

type admission struct {
	cost  int
	since time.Time
	work  func()
}

// NewValve returns a valve that needs Run.
func NewValve() *Valve {
	return &Valve{wake: make(chan struct{}, 1), width: firstWidth, credit: firstWidth}
}

// Pass reports whether work of that cost may be done now. A cost of 1 is about a tenth of a millisecond.
func (v *Valve) Pass(cost int) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	if len(v.waiting) > 0 || v.working || v.credit <= 0 {
		return false
	}
	if v.credit -= cost; v.credit < v.width/2 {
		v.ring()
	}
	return true
}

// Queue has Run do work that did not pass, in order. The caller bounds how much waits.
func (v *Valve) Queue(cost int, work func()) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.waiting = append(v.waiting, admission{cost, time.Now(), work})
	v.ring()
}

// Narrow lets the least through for a while, however idle the process is.
func (v *Valve) Narrow(d time.Duration) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.narrowUntil = time.Now().Add(d)
}

func (v *Valve) ring() {
	select {
	case v.wake <- struct{}{}:
	default:
	}
}

// Run takes turns while there is work, until ctx ends. What waits then is dropped.
func (v *Valve) Run(ctx context.Context) {
	for ended := time.Now(); ; ended = time.Now() {
		select {
		case <-ctx.Done():
			return
		case <-v.wake:
		}
		began := time.Now()
		if !clock.Pause(ctx, turn) {
			return
		}
		runtime.Gosched() // A timer puts it ahead of the goroutines that wait.
		for _, admitted := range v.take(began.Sub(ended), time.Since(began)-turn) {
			admitted.work()
		}
		v.mu.Lock()
		v.working = false
		v.mu.Unlock()
	}
}

func (v *Valve) least() int {
	if len(v.waiting) == 0 {
		return leastWidth
	}
	return min(mostWidth, leastWidth*int(1+time.Since(v.waiting[0].since)/patience))
}

// take sets the next turn's width, and returns the work that waited and fits in it.
func (v *Valve) take(idle, late time.Duration) []admission {
	v.mu.Lock()
	defer v.mu.Unlock()
	switch {
	case time.Now().Before(v.narrowUntil):
		v.width = leastWidth
	case idle > forgetAfter:
		v.width = firstWidth
	case late > lateBy:
		v.width = max(v.least(), int(time.Duration(v.width)*lateBy/late/2))
	case len(v.waiting) > 0:
		v.width = min(mostWidth, v.width+1+v.width/4)
	}
	count := 0
	for v.credit = min(v.credit, 0) + v.width; count < len(v.waiting) && v.credit > 0; count++ {
		v.credit -= v.waiting[count].cost
	}
	admitted := v.waiting[:count]
	v.working = count > 0
	if v.waiting = v.waiting[count:]; len(v.waiting) == 0 {
		v.waiting = nil
	}
	if len(v.waiting) > 0 || v.credit < v.width/2 {
		v.ring()
	}
	return admitted
}
