package marks

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/cluster"
)

// nudgeEvery, or a quarter of a longer round trip, is how often an empty batch follows one that is not confirmed.
// Its arrival shows TCP that an earlier segment was lost, which a timeout would show only after 200 ms.
const nudgeEvery = 5 * time.Millisecond

var (
	errSlow      = errors.New("it was too slow to confirm a mark")
	errFenced    = errors.New("it is fenced")
	errDismissed = errors.New("it is needed no more")
)

// link carries a tenure's marks to one replica. Once broken, it stays so.
type link struct {
	tenure *Tenure
	id     replicaID
	backup cluster.Server
	ctx    context.Context // Ends when the link breaks.
	fail   context.CancelCauseFunc
	// filledAt is set when the replica has every mark that has been confirmed, by this holder or an earlier one.
	filledAt  atomic.Pointer[time.Time]
	confirmed atomic.Uint64
	// Each of these has room for one signal, and one goroutine that waits for it.
	unsent, unconfirmed, progress chan struct{}
	// late is set while the backup has owed a confirmation for too long.
	late atomic.Bool
	// sole says that the store may name it and no other backup. It is under the tenure's lock.
	sole bool
	// roundTrip is the shortest time.Duration in which the backup has answered.
	roundTrip atomic.Int64
	// detoured says that it goes by way of a member. The appointer replaces it once it is outworn, and alone uses that field.
	detoured atomic.Bool
	opened   time.Time
	outworn  bool

	mu sync.Mutex
	// last is the number of the latest change, and batches have those that are yet to be sent.
	last    uint64
	batches []batch
	final   bool
	// busySince is when the link last went from owing nothing to owing a confirmation.
	busySince time.Time
}

func signal(to chan struct{}) {
	select {
	case to <- struct{}{}:
	default:
	}
}

// await reports whether the signal came while the link worked.
func (l *link) await(signal chan struct{}) bool {
	select {
	case <-signal:
		return true
	case <-l.ctx.Done():
		return false
	}
}

func openLink(ctx context.Context, t *Tenure, to cluster.Server, serial uint64) *link {
	l := &link{
		tenure: t, id: replicaID{IP: t.address.IP, Holder: t.address.Holder, Epoch: t.address.Epoch, Backup: to.Incarnation, Serial: serial},
		backup: to, opened: time.Now(), unsent: make(chan struct{}, 1), unconfirmed: make(chan struct{}, 1), progress: make(chan struct{}, 1),
	}
	l.ctx, l.fail = context.WithCancelCause(ctx)
	context.AfterFunc(l.ctx, func() { signal(t.linkChanged) })
	t.service.workers.Go(l.run)
	return l
}

func (l *link) run() {
	service := l.tenure.service
	c, err := l.dial()
	if err != nil {
		l.fail(err)
		return
	}
	l.measure(c.roundTrip)
	service.workers.Go(func() { l.fail(l.send(c)) })
	service.workers.Go(func() { l.fail(l.receive(c)) })
	service.workers.Go(func() { l.watch(service.cfg.Patience) })
	if !l.fill() {
		l.tenure.leave(l) // The store cannot name a replica that was never filled.
		return
	}
	l.filledAt.Store(new(time.Now()))
	signal(l.tenure.linkChanged)
}

// measure takes the time of one exchange.
func (l *link) measure(took time.Duration) {
	if shortest := time.Duration(l.roundTrip.Load()); shortest == 0 || took < shortest {
		l.roundTrip.Store(int64(took))
		l.tenure.service.shelf.roundTrips.Store(l.backup.Endpoint, took)
	}
}

// fill sends the marks from before the link, a part at a time. A phone's mark may wait behind one part, so parts
// grow only while they add less than a round trip. It reports whether the replica has those, and all that are inherited.
func (l *link) fill() bool {
	for rest, size, first := l.tenure.join(l), batchSize, true; first || len(rest) > 0; first = false {
		part, began := rest[:min(len(rest), size)], time.Now()
		if !l.awaitConfirmed(l.tenure.repeat(l, part)) {
			return false
		}
		if rest = rest[len(part):]; time.Since(began) < 2*time.Duration(l.roundTrip.Load()) {
			size *= 4
		} else {
			size = max(size/2, batchSize)
		}
	}
	return l.await(l.tenure.adopted) && l.awaitConfirmed(l.tenure.lastAdopted)
}

func (l *link) awaitConfirmed(number uint64) bool {
	for l.confirmed.Load() < number {
		if !l.await(l.progress) {
			return false
		}
	}
	return true
}

// queue is called in order of number, and flush must follow. A broken link keeps nothing.
func (l *link) queue(number uint64, marks ...Mark) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.ctx.Err() != nil {
		return
	}
	for i, mark := range marks {
		if len(l.batches) == 0 || len(l.batches[len(l.batches)-1].Marks) == batchSize {
			l.batches = append(l.batches, batch{Number: l.last})
		}
		open := &l.batches[len(l.batches)-1]
		if open.Marks = append(open.Marks, mark); i == len(marks)-1 {
			open.Number = number
		}
	}
	if l.confirmed.Load() >= l.last {
		l.busySince = time.Now()
	}
	l.last = number
}

func (l *link) flush() {
	signal(l.unsent)
	signal(l.unconfirmed)
}

func (l *link) queued() uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.last
}

// dismiss tells the backup to drop its replica, if it still listens.
func (l *link) dismiss() {
	defer l.tenure.leave(l) // Afterwards, so that a link which joins only now is never filled.
	l.mu.Lock()
	defer l.mu.Unlock()
	l.final = true
	signal(l.unsent)
	time.AfterFunc(dialTime, func() { l.fail(errDismissed) })
}

func (l *link) send(c channel) error {
	for l.await(l.unsent) {
		for _, next := range l.take() {
			if err := c.Encode(next); err != nil {
				return err
			}
		}
	}
	return nil
}

// take returns the batches that wait, or an empty one.
func (l *link) take() (batches []batch) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if batches, l.batches = l.batches, nil; len(batches) == 0 || l.final {
		batches = []batch{{Final: l.final}}
	}
	batches[len(batches)-1].Number = l.last
	return batches
}

func (l *link) receive(c channel) error {
	for {
		var number uint64
		if err := c.Decode(&number); err != nil {
			return err
		}
		l.mu.Lock()
		if number > l.confirmed.Swap(number) {
			l.measure(time.Since(l.busySince))
		}
		l.mu.Unlock()
		l.tenure.release()
		signal(l.progress)
	}
}

// watch signals when the backup has confirmed nothing for too long. It counts its own turns rather than time, so that a
// pause of this server is not held against the backup.
func (l *link) watch(patience time.Duration) {
	for l.await(l.unconfirmed) {
		roundTrip, confirmed := time.Duration(l.roundTrip.Load()), l.confirmed.Load()
		turn := max(nudgeEvery, roundTrip/4)
		for waited := time.Duration(0); confirmed < l.queued(); {
			if waited >= patience+allowance(roundTrip) && !l.late.Swap(true) {
				signal(l.tenure.linkChanged)
			}
			if waited > 0 {
				signal(l.unsent)
			}
			if !clock.Pause(l.ctx, turn) {
				return
			}
			if waited += turn; l.confirmed.Load() != confirmed {
				confirmed, waited = l.confirmed.Load(), 0
				l.late.Store(false)
			}
		}
	}
}

func (l *link) broken() bool { return l.ctx.Err() != nil }
