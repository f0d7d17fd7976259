// Package archive keeps the call records on every member's disk, and reads them from any node.
//
// Records are ordered by their serials in the ledger. An archive is described by one number, stored with
// its rows: it holds every record up to that serial. A record leaves the ledger once a majority say so, and an
// archive that finds itself behind what has left copies the difference from another. A file that is damaged, or
// another cluster's, counts as no copy, and is set aside.
package archive

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/base/durable"
	"stayline/internal/base/ident"
	"stayline/internal/base/trouble"
	"stayline/internal/ledger"
	"stayline/internal/records"
	"stayline/internal/store/etcd"
	"stayline/internal/store/probe"
	"stayline/internal/store/replica"
)

const (
	// collectEvery lets many records share each write to disk. A query collects for itself.
	collectEvery = 500 * time.Millisecond
	briefPause   = 100 * time.Millisecond
	peerPatience = time.Second
)

// Config describes one member's archive.
type Config struct {
	Store  *etcd.Client
	Ledger replica.Log
	// State is the member's own copy of the ledger, which is read only through Local.
	State   *ledger.State
	Local   replica.Local
	DataDir string
	// Cluster tells this cluster's archives from those of others.
	Cluster string
	// Retention, if set, deletes the records that ended longer ago than it says and that every sink has taken. 0 deletes none.
	Retention func(context.Context) time.Duration
	// KnowsDate, if set, says whether the node's time is the cluster's yet. Until then no record expires.
	KnowsDate func() bool
	// Stranded is callstore.Stranded.
	Stranded func(stored *ledger.Call, lastAlive, now time.Time) (*records.Record, error)
	Sinks    []Sink
	Troubles *trouble.Board // It may be nil.
	Log      *slog.Logger
}

// Archive implements member.Archive.
type Archive struct {
	config Config
	client *etcd.Client
	cancel context.CancelFunc
	tasks  sync.WaitGroup

	// turn is held by the one goroutine that adds rows.
	turn chan struct{}
	// db is replaced, by the goroutine that has the turn, when its file is set aside.
	db       atomic.Pointer[database]
	standing standing
	checks   checks
	consent  consent
	// bare says that the data directory had no store when the archive started.
	bare bool
}

// holding says that an archive has, on disk, every record up to a serial of one of the ledger's histories.
type holding struct {
	Fork   string       `cbor:"1,keyasint"`
	Serial ident.Serial `cbor:"2,keyasint"`
}

const (
	askHolding probe.Method[inquiry, offer]                = "/records/holding"
	askCopy    probe.Method[place, copied]                 = "/records/copy"
	askList    probe.Method[records.Query, records.Packed] = "/records/list"
)

// Start runs the archive until ctx ends or Close is called. A disk that fails is logged and tried again.
func Start(ctx context.Context, config Config) (*Archive, error) {
	if err := durable.MkdirAll(config.DataDir, 0o700); err != nil {
		return nil, err
	}
	db, err := openDatabase(filepath.Join(config.DataDir, fileName))
	if err != nil {
		return nil, err
	}
	_, err = os.Stat(filepath.Join(config.DataDir, "store"))
	a := &Archive{config: config, client: config.Store, turn: make(chan struct{}, 1), consent: consentIn(config.DataDir), bare: errors.Is(err, fs.ErrNotExist)}
	a.db.Store(db)
	ctx, a.cancel = context.WithCancel(ctx)
	a.repeat(ctx, "archive", collectEvery, (&trimmer{Archive: a}).collectAndTrim)
	a.repeat(ctx, "orphans", adoptEvery, a.adoptOrphans)
	a.repeat(ctx, "check", checkPoll, func(ctx context.Context) error { return a.checks.run(ctx, a.db.Load()) })
	for _, sink := range config.Sinks {
		a.repeat(ctx, sink.Name(), exportEvery, (&exporter{Archive: a, sink: sink}).export)
	}
	if config.Retention != nil {
		a.repeat(ctx, "retention", expireEvery, a.expire)
	}
	return a, nil
}

// Close waits for the archive's work to stop.
func (a *Archive) Close() {
	a.cancel()
	a.tasks.Wait()
	a.turn <- struct{}{} // A query may still be collecting.
	for _, sink := range a.config.Sinks {
		sink.Close()
	}
	if err := a.db.Load().close(); err != nil {
		a.config.Log.Warn("closing the archive of call records", "err", err)
	}
}

// errStillFailing is from a task that has failed, and has since had nothing to try and no sign of a change.
var errStillFailing = errors.New("still failing")

// repeat runs a task again and again, less often while it fails.
func (a *Archive) repeat(ctx context.Context, name string, every time.Duration, task func(context.Context) error) {
	const maxPause, logEvery = 5 * time.Second, time.Minute
	a.tasks.Go(func() {
		var logged time.Time
		for pause := time.Duration(0); clock.Pause(ctx, pause); {
			err := task(ctx)
			if errors.Is(err, errStillFailing) {
				pause = every
				continue
			}
			if err == nil || ctx.Err() != nil {
				pause, logged = every, time.Time{}
				failing.WithLabelValues(name).Set(0)
				continue
			}
			pause = max(every, min(pause*3/2, maxPause))
			if part, is := errors.AsType[*Interrupted](err); is && part.Delivered > 0 {
				pause = every
			}
			failing.WithLabelValues(name).Set(1)
			if time.Since(logged) > logEvery {
				logged = time.Now()
				a.config.Log.Warn("call records wait", "task", name, "err", err)
			}
		}
	})
}

// Serve implements member.Archive.
func (a *Archive) Serve(mux *http.ServeMux) {
	askHolding.Serve(mux, a.offer)
	askCopy.Serve(mux, a.copyAfter)
	askList.Serve(mux, a.list)
}
