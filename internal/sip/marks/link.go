package marks

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/base/ident"
	"stayline/internal/cluster"
)

// nudgeEvery is how often an empty batch follows one that is not confirmed. Its arrival shows TCP that an
// earlier segment was lost, which a timeout would show only after 200 ms.
const nudgeEvery = 5 * time.Millisecond

var (
	errSlow      = errors.New("it was too slow to confirm a mark")
	errFenced    = errors.New("it is fenced")
	errDismissed = errors.New("it is needed no more")
)

// link carries a tenure's marks to one replica. Once broken, it stays so.
type link struct {
	tenure   *Tenure
	id       replicaID
	endpoint ident.Endpoint
	ctx      context.Context // Ends when the link breaks.
	fail     context.CancelCauseFunc
	// filled is set when the replica has every mark that has been confirmed.
	filled    atomic.Bool
	confirmed atomic.Uint64
	// Each of these has room for one signal, and one goroutine that waits for it.
	unsent, unconfirmed, progress chan struct{}
	// late is set while a mark has waited too long.
	late atomic.Bool

	mu   sync.Mutex
	next batch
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
		endpoint: to.Endpoint, unsent: make(chan struct{}, 1), unconfirmed: make(chan struct{}, 1), progress: make(chan struct{}, 1),
	}
	l.ctx, l.fail = context.WithCancelCause(ctx)
	context.AfterFunc(l.ctx, func() { signal(t.linkChanged) })
	t.service.workers.Go(l.run)
	return l
}

func (l *link) run() {
	service := l.tenure.service
	c, err := service.dial(l.ctx, l.endpoint, hello{Replica: l.id})
	if err != nil {
		l.fail(err)
		return
	}
	service.workers.Go(func() { l.fail(l.send(c)) })
	service.workers.Go(func() { l.fail(l.receive(c)) })
	service.workers.Go(func() { l.watch(service.cfg.Patience) })
	l.fill()
}

// fill sends the marks from before the link, a batch at a time.
func (l *link) fill() {
	for rest := l.tenure.join(l); ; {
		part := rest[:min(len(rest), batchSize)]
		for number := l.tenure.repeat(l, part); l.confirmed.Load() < number; {
			if !l.await(l.progress) {
				l.tenure.leave(l) // The store cannot name a replica that was never filled.
				return
			}
		}
		if rest = rest[len(part):]; len(rest) == 0 {
			l.filled.Store(true)
			signal(l.tenure.linkChanged)
			return
		}
	}
}

// queue is called in order of number. A broken link keeps nothing.
func (l *link) queue(number uint64, marks ...Mark) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.ctx.Err() == nil {
		l.next.Number, l.next.Marks = number, append(l.next.Marks, marks...)
		signal(l.unsent)
		signal(l.unconfirmed)
	}
}

func (l *link) queued() uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.next.Number
}

// dismiss tells the backup to drop its replica, if it still listens.
func (l *link) dismiss() {
	defer l.tenure.leave(l) // Afterwards, so that a link which joins only now is never filled.
	l.mu.Lock()
	defer l.mu.Unlock()
	l.next.Final = true
	signal(l.unsent)
	time.AfterFunc(dialTime, func() { l.fail(errDismissed) })
}

func (l *link) send(c channel) error {
	for l.await(l.unsent) {
		l.mu.Lock()
		next := l.next
		l.next.Marks = nil
		l.mu.Unlock()
		if err := c.Encode(next); err != nil {
			return err
		}
	}
	return nil
}

func (l *link) receive(c channel) error {
	for {
		var number uint64
		if err := c.Decode(&number); err != nil {
			return err
		}
		l.confirmed.Store(number)
		l.tenure.release()
		signal(l.progress)
	}
}

// watch signals when a mark has waited too long. It counts its own turns rather than time, so that a
// pause of this server is not held against the backup.
func (l *link) watch(patience time.Duration) {
	for l.await(l.unconfirmed) {
		for due, waited := l.queued(), time.Duration(0); l.confirmed.Load() < due; waited += nudgeEvery {
			if waited >= patience && !l.late.Swap(true) {
				signal(l.tenure.linkChanged)
			}
			if waited > 0 {
				signal(l.unsent)
			}
			if !clock.Pause(l.ctx, nudgeEvery) {
				return
			}
		}
		l.late.Store(false)
	}
}

func (l *link) broken() bool { return l.ctx.Err() != nil }
