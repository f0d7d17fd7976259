// Package marks keeps, in other servers' memory, what the heir of an address needs to go on with its TCP and TLS
// connections. That is one mark for each connection, whose content is the transport's affair.
//
// An heir may use a mark only if nobody can have sent anything that the mark lacks. Five rules see to that:
//
//   - The store names the backups of an address. An heir asks only those, and the holder that named them.
//     A node answers for its fenced incarnations too.
//   - A holder confirms no mark before it has replaced the store's entry with its own. So if it dies first, the
//     earlier holder's marks are still good for the next.
//   - A holder confirms a mark only once every backup has it that the store names, or may come to name. It goes on
//     without a backup only after the store has stopped naming it, or for one that is fenced or has long had no lease (excuse.go).
//   - A backup or a holder confirms nothing more once an heir has asked it.
//   - Replicas can differ in marks that were not confirmed, and an heir sends what those hold. So it uses a replica
//     only once the store names none that may be older.
//
// Marks hold keys. They pass between servers under mutual TLS, and never reach the store or a disk.
package marks

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"stayline/internal/cluster"
	"stayline/internal/store"
)

var (
	confirmTime = promauto.NewHistogram(prometheus.HistogramOpts{
		Name: "stayline_sip_mark_seconds", Help: "Time until a backup server confirmed a connection's mark.",
		Buckets: prometheus.ExponentialBuckets(0.000125, 2, 12),
	})
	backupFailures = promauto.NewCounter(prometheus.CounterOpts{
		Name: "stayline_sip_backup_failures_total", Help: "Times that an address's backup server was found slow or gone.",
	})
	unprotected = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "stayline_sip_addresses_without_backup", Help: "Floating addresses held here whose connections a crash would reset.",
	})
)

// Mark is the latest state of one connection.
type Mark struct {
	Connection uint64
	// Rank orders the marks for an heir, highest first.
	Rank int64
	// Data is empty once the connection has closed. It is never changed.
	Data []byte
	// Age is how long ago the mark was made. Each server adds the time that it kept it, so no clocks are compared.
	Age time.Duration
}

// table has the marks of one address.
type table map[uint64]entry

type entry struct {
	Mark
	since time.Time
}

func (t table) put(mark Mark) {
	if len(mark.Data) == 0 {
		delete(t, mark.Connection)
	} else {
		t[mark.Connection] = entry{mark, time.Now()}
	}
}

func (t table) list() []Mark {
	marks := make([]Mark, 0, len(t))
	for _, e := range t {
		marks = append(marks, e.aged())
	}
	return marks
}

func (e entry) aged() Mark {
	e.Age += time.Since(e.since)
	return e.Mark
}

// Config is one incarnation's settings.
type Config struct {
	Self  cluster.Server
	Store store.Session
	// Leased reports whether the server may act now.
	Leased func() bool
	// Patience is how long a backup may take to confirm a mark before it is done without, and to answer an heir.
	// The measured round trip adds to it.
	Patience time.Duration
	Log      *slog.Logger
}

// Service is one incarnation's part as the holder and the heir of addresses.
type Service struct {
	cfg     Config
	ctx     context.Context
	cancel  context.CancelFunc
	workers sync.WaitGroup
	latest  atomic.Pointer[sight]
	shelf   *Shelf
	// leasedAt is when the server was last seen to have its lease, and resumedAt when that was first so after a long time.
	leasedAt  time.Time
	resumedAt atomic.Pointer[time.Time]
}

// sight is a view, and the signal that there is a newer one.
type sight struct {
	*cluster.View
	outdated chan struct{}
}

// Start begins the node's next incarnation, which other holders may then choose as a backup.
func (shelf *Shelf) Start(ctx context.Context, cfg Config) *Service {
	s := &Service{cfg: cfg, shelf: shelf, leasedAt: time.Now()}
	s.latest.Store(&sight{&cluster.View{}, make(chan struct{})})
	s.ctx, s.cancel = context.WithCancel(ctx)
	shelf.service.Store(s)
	return s
}

// SetView gives the service a newer view. It must have a view before it is told to hold an address of that view.
func (s *Service) SetView(view *cluster.View) {
	close(s.latest.Swap(&sight{view, make(chan struct{})}).outdated)
}

func (s *Service) view() *cluster.View { return s.latest.Load().View }

// Close ends the incarnation's part. The shelf keeps its marks.
func (s *Service) Close() {
	s.cancel()
	s.workers.Wait()
}
