package relay

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"stayline/internal/ident"
)

const (
	// tick is how long packets gather. Waking once for many costs far less than waking for each.
	tick = time.Millisecond
	// idleWait bounds a wait for packets, well under staleAfter, so that idleness is not taken for a freeze.
	idleWait = 10 * time.Millisecond

	// The threads double when one is busy for more than growAbove of a window, and halve when the first
	// has been busy for less than shrinkBelow of each window for calmTime.
	window      = 20 * time.Millisecond
	growAbove   = 0.7
	shrinkBelow = 0.25
	calmTime    = 500 * time.Millisecond
)

// crew shares the lanes among as few threads as keep up, since each costs a wake-up a tick.
type crew struct {
	relay   *Relay
	lanes   []*lane
	threads []*thread
	active  atomic.Int32 // Thread i serves the lanes whose number is i modulo this.
}

type thread struct {
	*worker
	number int
	wake   chan struct{}
	polled []unix.PollFd

	windowStart, busy, lastBusy time.Duration
}

func newCrew(r *Relay) *crew {
	c := &crew{relay: r}
	bundles := r.link.NewReceiver(func(sender ident.Incarnation) bool { return r.routes.Load().view.Fenced(sender) })
	c.lanes = append(c.lanes, &lane{fd: bundles.FD(), receive: bundles.Receive})
	for i, l := range r.engine.Lanes() {
		c.lanes = append(c.lanes, arrivals(l))
		c.threads = append(c.threads, &thread{worker: newWorker(r), number: i, wake: make(chan struct{}, 1)})
	}
	for _, l := range c.lanes {
		l.drained = r.now()
	}
	c.active.Store(1)
	return c
}

func (c *crew) run(ctx context.Context) {
	var group sync.WaitGroup
	for _, t := range c.threads {
		group.Go(func() {
			for ctx.Err() == nil {
				if active := int(c.active.Load()); t.number < active {
					c.turn(t, active)
					continue
				}
				select {
				case <-ctx.Done():
				case <-t.wake:
					t.windowStart, t.busy = c.relay.now(), 0
				}
			}
		})
	}
	group.Wait()
}

// turn makes one pass over the thread's lanes, and waits until the next is due.
func (c *crew) turn(t *thread, active int) {
	count, behind, parked := 0, false, false
	t.polled = t.polled[:0]
	t.begin()
	for i := t.number; i < len(c.lanes); i += active {
		n, more, waits := t.serve(c.lanes[i])
		count, behind, parked = count+n, behind || more, parked || waits
		t.polled = append(t.polled, unix.PollFd{Fd: int32(c.lanes[i].fd), Events: unix.POLLIN})
	}
	t.finish()
	now := c.relay.now()
	c.balance(t, active, now)
	// An interrupted wait only makes the next pass early.
	switch rest := t.began + tick - now; {
	case behind || rest <= 0:
	case count > 1 || parked:
		_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(rest))), nil)
	default:
		t.awaitPackets()
	}
}

func (t *thread) awaitPackets() {
	_, _ = unix.Poll(t.polled, int(idleWait.Milliseconds()))
	for _, polled := range t.polled {
		if polled.Revents&unix.POLLERR != 0 {
			// A packet socket whose interface went down polls ready until its error is read.
			_, _ = unix.GetsockoptInt(int(polled.Fd), unix.SOL_SOCKET, unix.SO_ERROR)
		}
	}
}

func (c *crew) balance(t *thread, active int, now time.Duration) {
	t.busy += now - t.began
	if now-t.windowStart < window {
		return
	}
	load := float64(t.busy) / float64(now-t.windowStart)
	t.windowStart, t.busy = now, 0
	if load >= shrinkBelow {
		t.lastBusy = now
	}
	next := active
	if load > growAbove {
		next = min(2*active, len(c.threads))
	} else if t.number == 0 && now-t.lastBusy > calmTime {
		next, t.lastBusy = (active+1)/2, now
	}
	if next == active || !c.active.CompareAndSwap(int32(active), int32(next)) {
		return
	}
	for _, other := range c.threads[:next] {
		select {
		case other.wake <- struct{}{}:
		default:
		}
	}
}

// awaitPasses returns once every pass that had begun has finished.
func (c *crew) awaitPasses() {
	for _, t := range c.threads {
		t.awaitPass()
	}
}

func (w *worker) awaitPass() {
	w.passing.Lock()
	defer w.passing.Unlock()
}
