package relay

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"stayline/internal/base/ident"
	"stayline/internal/base/priority"
)

// idleWait bounds a wait for packets, well under staleAfter, so that idleness is not taken for a freeze.
const idleWait = 20 * time.Millisecond

// crew shares the lanes among as few threads as keep up, since each costs a wake-up a tick, and
// sends bundles of its own.
type crew struct {
	relay   *Relay
	lanes   []*lane
	threads []*thread
	raised  int          // So many of the first threads go ahead of the process's others.
	active  atomic.Int32 // Thread i serves the lanes whose number is i modulo this.
	braced  atomic.Int64 // Until then, by Relay.now, the threads are not halved.
}

type thread struct {
	*worker
	pace   pace
	number int
	wake   chan struct{}
	polled []unix.PollFd
}

func newCrew(r *Relay) *crew {
	c := &crew{relay: r, raised: max(1, runtime.NumCPU()/2)} // A flood must leave half of the cores to the calls and the store.
	fenced := func(sender ident.Incarnation) bool { return r.routes.Load().view.Fenced(sender) }
	for i, from := range r.link.Receivers(fenced) {
		c.lanes = append(c.lanes, bundles(from))
		t := &thread{worker: newWorker(r), number: i, wake: make(chan struct{}, 1)}
		t.escort.Level, t.parks = i >= c.raised, true
		c.threads = append(c.threads, t)
	}
	for _, from := range r.engine.Lanes() {
		c.lanes = append(c.lanes, arrivals(from))
	}
	for _, l := range c.lanes {
		l.drained = r.now()
	}
	c.active.Store(1)
	return c
}

func (c *crew) run(ctx context.Context) {
	defer priority.AddProcessors(len(c.threads))()
	var group sync.WaitGroup
	for _, t := range c.threads {
		group.Go(func() { c.work(ctx, t) })
	}
	group.Wait()
}

func (c *crew) work(ctx context.Context, t *thread) {
	for ctx.Err() == nil {
		t.pace = newPace(c.relay.now(), t.escort.CPUTime())
		for active := int(c.active.Load()); t.number < active && ctx.Err() == nil; active = int(c.active.Load()) {
			c.turn(t, active)
		}
		t.flush()
		t.escort.Leave()
		select {
		case <-ctx.Done():
		case <-t.wake:
		}
	}
}

// turn makes one pass over the thread's lanes, and waits until the next is due.
func (c *crew) turn(t *thread, active int) {
	count, behind, parked := 0, false, false
	t.polled = t.polled[:0]
	t.begin()
	t.sendQueries()
	for i := t.number; i < len(c.lanes); i += active {
		n, more, waits := t.serve(c.lanes[i])
		count, behind, parked = count+n, behind || more, parked || waits
		t.polled = append(t.polled, unix.PollFd{Fd: int32(c.lanes[i].fd), Events: unix.POLLIN})
	}
	if t.number == 0 {
		t.probe()
		c.relay.hunger.readAt.Store(int64(t.began))
	}
	if t.finish(count > 1); t.number == 0 && c.relay.config.Pulse != nil {
		c.relay.config.Pulse()
	}
	t.escort.Follow() // The thread that waits is the one that has to wake promptly.
	now := c.relay.now()
	rest := t.pace.passed(t.began, now)
	if t.pace.windowEnded(now) {
		c.resize(t, active, t.pace.review(now, t.escort.CPUTime()))
	}
	switch {
	case behind || rest <= 0:
	case count > 1 || parked:
		priority.Wait(nil, rest)
		t.pace.woke(c.relay.now() - now - rest)
	default:
		t.awaitPackets()
	}
}

func (t *thread) awaitPackets() {
	priority.Wait(t.polled, idleWait)
	for _, polled := range t.polled {
		if polled.Revents&unix.POLLERR != 0 {
			// A packet socket whose interface went down polls ready until its error is read.
			_, _ = unix.GetsockoptInt(int(polled.Fd), unix.SOL_SOCKET, unix.SO_ERROR)
		}
	}
}

// resize doubles the threads when any one needs help, and halves them when the first has long had room.
// On a starved machine only raised threads work, since an ordinary one would leave its lanes' calls silent.
func (c *crew) resize(t *thread, active int, load load) {
	switch {
	case load == heavy:
		c.enlist(active, 2*active)
	case load == sidelined && (t.number == 0 || active < c.raised):
		c.enlist(active, min(2*active, c.raised))
	case load == light && t.number == 0 && c.relay.now() > time.Duration(c.braced.Load()):
		c.enlist(active, (active+1)/2)
	}
}

// brace doubles the threads ahead of a load that is about to arrive all at once, unless it has just done so.
func (c *crew) brace() {
	if now, active := c.relay.now(), int(c.active.Load()); now > time.Duration(c.braced.Swap(int64(now+calmTime))) {
		c.enlist(active, 2*active)
	}
}

// AllHands has every audio thread at work during a collection. Each then keeps a processor, which the collector would fill
// with one more thread that competes with the audio's for a core.
func (r *Relay) AllHands(collect func()) {
	c := r.crew
	before := int(c.active.Load())
	all := max(before, min(len(c.threads), c.raised))
	c.enlist(before, all)
	if collect(); r.now() > time.Duration(c.braced.Load()) {
		c.enlist(all, before)
	}
}

// enlist changes the number of threads, unless another has changed it first.
func (c *crew) enlist(active, wanted int) {
	next := min(wanted, len(c.threads))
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
