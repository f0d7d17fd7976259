package marks

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"stayline/internal/cluster"
	"stayline/internal/store"
)

// gatherTime is well below the 200 ms after which a phone's TCP repeats its keep-alive. Each batch costs a write and a
// wake-up each way for every backup, and most marks are for keep-alives. journal/turns.md has the gain.
const gatherTime = 80 * time.Millisecond

// Tenure is the marks of one address under one epoch, at its holder. It is safe for concurrent use.
type Tenure struct {
	service *Service
	address cluster.Address
	// lookedUp is closed once inherited has the last holder's entry in the store, which this one overwrites.
	lookedUp  chan struct{}
	inherited roster
	// adopted is closed once the tenure has a mark of its own for each connection that goes on. lastAdopted is then the
	// number of the last.
	adopted     chan struct{}
	lastAdopted uint64
	// linkChanged has room for one signal, that a link is full, late or broken.
	linkChanged chan struct{}

	// recording is held for each write of the store's entry. superseded says that one of the tenure's own has begun.
	recording  sync.Mutex
	superseded bool
	// stillHeld fails once this server has given the address away. It is zero if it must be read.
	stillHeld store.Cond

	mu    sync.Mutex
	marks table
	last  uint64 // The number of the latest change.
	// entered says that the store's entry is this tenure's. Until then nothing is confirmed.
	entered bool
	// sealed says that an heir has had the marks from here, so nothing more is confirmed.
	sealed bool
	// links are the backups that must confirm each mark, but for the one that is excused.
	excused *link
	links   []*link
	waiting []waiter // In order of number.
	// gathering runs while unhurried marks wait for another.
	gathering *time.Timer
}

type waiter struct {
	number    uint64
	since     time.Time // Zero for an unhurried mark, which is not timed.
	confirmed chan struct{}
}

// Hold keeps backups for an address until ctx ends. Adopted must follow.
func (s *Service) Hold(ctx context.Context, address cluster.Address) *Tenure {
	t := &Tenure{service: s, address: address, lookedUp: make(chan struct{}), adopted: make(chan struct{}), linkChanged: make(chan struct{}, 1), marks: table{}}
	ctx, cancel := context.WithCancel(ctx)
	stop := context.AfterFunc(s.ctx, cancel)
	key := replicaID{IP: address.IP, Epoch: address.Epoch, Holder: address.Holder}
	s.shelf.tenures.Store(key, t)
	s.workers.Go(func() {
		defer stop()
		defer cancel()
		s.workers.Go(func() { t.excuseFenced(ctx) })
		t.lookUp(ctx)
		newAppointer(t).run(ctx)
		time.AfterFunc(keepTime, func() { s.shelf.tenures.CompareAndDelete(key, t) })
	})
	return t
}

// Adopted is called once, when every connection that goes on from an earlier holder has been Put.
func (t *Tenure) Adopted() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.lastAdopted = t.last
	close(t.adopted)
}

// Allowance is what the distance to the backups adds to a time limit.
func (t *Tenure) Allowance() time.Duration { return allowance(t.service.farthest()) }

// Put replaces a connection's mark. What the mark describes may be sent once the channel is closed, which may
// never happen if the address is lost meanwhile.
func (t *Tenure) Put(mark Mark) <-chan struct{} {
	t.mu.Lock()
	defer t.mu.Unlock()
	defer t.flush()
	return t.put(mark, time.Now())
}

// PutUnhurried is Put for a mark that may wait up to gatherTime for another to go with.
func (t *Tenure) PutUnhurried(mark Mark) <-chan struct{} {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.gathering == nil {
		t.gathering = time.AfterFunc(gatherTime, t.Hurry)
	}
	return t.put(mark, time.Time{})
}

// Hurry sends the marks that wait for another.
func (t *Tenure) Hurry() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.gathering != nil {
		t.flush()
	}
}

func (t *Tenure) put(mark Mark, timedFrom time.Time) <-chan struct{} {
	t.change(mark)
	confirmed := make(chan struct{})
	if t.entered && !t.sealed && len(t.links) == 0 {
		close(confirmed)
	} else {
		t.waiting = append(t.waiting, waiter{t.last, timedFrom, confirmed})
	}
	return confirmed
}

// Forget removes the mark of a connection that has closed.
func (t *Tenure) Forget(connection uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.change(Mark{Connection: connection})
	t.flush()
}

func (t *Tenure) change(mark Mark) {
	t.marks.put(mark)
	t.last++
	for _, l := range t.links {
		l.queue(t.last, mark)
	}
}

func (t *Tenure) flush() {
	if t.gathering != nil {
		t.gathering.Stop()
		t.gathering = nil
	}
	for _, l := range t.links {
		l.flush()
	}
}

// join has a link get every change from now on, and returns the connections whose marks it lacks.
func (t *Tenure) join(l *link) []uint64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	l.confirmed.Store(t.last)
	t.links = append(t.links, l)
	return slices.Collect(maps.Keys(t.marks))
}

// repeat queues the present marks of some connections for one link, and returns a number that confirms them.
func (t *Tenure) repeat(l *link, connections []uint64) uint64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	var marks []Mark
	for _, connection := range connections {
		if e, open := t.marks[connection]; open {
			marks = append(marks, e.aged())
		}
	}
	t.last++
	l.queue(t.last, marks...)
	l.flush()
	return t.last
}

// leave stops waiting for a link. No heir must be able to use its replica, now or later.
func (t *Tenure) leave(l *link) {
	t.mu.Lock()
	t.links = slices.DeleteFunc(t.links, func(other *link) bool { return other == l })
	t.mu.Unlock()
	t.release()
}

// enter notes that the store names these links, so that no heir can get an earlier holder's marks any more.
func (t *Tenure) enter(named []*link) {
	t.mu.Lock()
	t.entered = true
	for _, l := range named {
		l.sole = len(named) == 1
	}
	t.mu.Unlock()
	t.release()
}

// seal returns the marks, which include every one that has been or will be confirmed, and the number of their last change.
func (t *Tenure) seal() ([]Mark, uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.sealed = true
	return t.marks.list(), t.last
}

// release ends the wait for the marks that every link has confirmed.
func (t *Tenure) release() {
	t.mu.Lock()
	defer t.mu.Unlock()
	confirmed := t.last
	for _, l := range t.links {
		if l != t.excused {
			confirmed = min(confirmed, l.confirmed.Load())
		}
	}
	for t.entered && !t.sealed && len(t.waiting) > 0 && t.waiting[0].number <= confirmed {
		close(t.waiting[0].confirmed)
		if since := t.waiting[0].since; !since.IsZero() {
			confirmTime.Observe(time.Since(since).Seconds())
		}
		t.waiting = t.waiting[1:]
	}
}
