package archive

import (
	"cmp"
	"context"
	"errors"
	"net"
	"time"

	"stayline/internal/base/codec"
	"stayline/internal/base/ident"
	"stayline/internal/ledger"
	"stayline/internal/records"
	"stayline/internal/store"
)

const (
	exportEvery = 250 * time.Millisecond
	// A batch that fails at its first record is given one more each time, up to exportMore. By those a sink can
	// tell a bad record from an outage.
	exportBatch, exportMore = 900, 100
	// exportNeglect is how long records may wait for the member that exports them, before another does.
	exportNeglect = 5 * time.Second
)

// Sink is one of the operator's systems.
type Sink interface {
	// Name stays the same across restarts. A new name is sent every record from the first.
	Name() string
	// Deliver returns nil once the system has every one of the records for good. After a failure or a crash
	// it is given them again, and the system must know them by their ids.
	Deliver(ctx context.Context, batch []records.Record) error
	Close()
}

// Interrupted is a failure of Deliver after the system has taken the batch's first records. They are not given again.
type Interrupted struct {
	Delivered int
	Cause     error
}

func (i *Interrupted) Error() string { return i.Cause.Error() }

func (i *Interrupted) Unwrap() error { return i.Cause }

// progress is a sink's entry in the root store.
type progress struct {
	Delivered place          `cbor:"1,keyasint"`
	By        ident.NodeName `cbor:"2,keyasint"`
	// Fork is the history in which Delivered is a place. Earlier releases leave it out.
	Fork string `cbor:"3,keyasint,omitempty"`
}

func progressKey(sink Sink) string { return "archive/export/" + sink.Name() }

// errOtherHistory passes: the archive is about to join the ledger's present history.
var errOtherHistory = errors.New("the archive is of an earlier history than the ledger")

// readProgress returns a sink's progress as a place in a history. Where that is in doubt, records are sent again.
func (a *Archive) readProgress(ctx context.Context, sink Sink, fork string) (progress, store.Revision, error) {
	result, err := a.client.Do(ctx, store.Txn{Reads: []store.Query{{Key: progressKey(sink)}}})
	if err != nil {
		return progress{}, 0, err
	}
	current, rev, err := value[progress](result.Pages[0])
	if err != nil || current.Fork == fork {
		return current, rev, err
	}
	status, err := ledger.Get(ctx, a.config.Ledger, &ledger.GetStatus{})
	switch last := shared(status.Forks, cmp.Or(current.Fork, fork)); {
	case err != nil:
		return current, rev, err
	case status.Fork() != fork:
		return current, rev, errOtherHistory
	case current.Delivered.Serial > last:
		current.Delivered = endOf(last)
	case current.Delivered.Serial > status.Serial: // No record of this cluster's ever had that place.
		current.Delivered = place{}
	}
	current.Fork = fork
	return current, rev, nil
}

// exporter feeds one sink. Every archive has the same records in the same order, so any member can go on
// from where another stopped. One does at a time, only to spare the sink repeats.
type exporter struct {
	*Archive
	sink   Sink
	rev    store.Revision // Of the sink's entry.
	tended time.Time      // When rev last changed, or nothing waited.
	// yielded says that this member was the last to give the sink up.
	yielded bool
	// stuckAt is where this member's last delivery failed, if it did.
	stuckAt *place
	more    int
}

func (e *exporter) export(ctx context.Context) error {
	for {
		db := e.db.Load()
		held := db.held.Load()
		if held == nil || db.damage.Load() != nil {
			return nil
		}
		current, rev, err := e.readProgress(ctx, e.sink, held.Fork)
		if err != nil {
			return err
		}
		mine, limit := current.By == e.client.Self().Name, 1
		if mine {
			limit = exportBatch + e.more
		}
		rows, more, err := e.settled(ctx, func() ([]row, bool, error) { return db.after(ctx, current.Delivered, held.Serial, limit) })
		if rev != e.rev || len(rows) == 0 {
			e.rev, e.tended = rev, time.Now()
		}
		e.yielded = e.yielded && current.By == ""
		free := current.By == "" && !e.yielded
		if err != nil || len(rows) == 0 {
			return err
		}
		if !mine && !free && time.Since(e.tended) < exportNeglect {
			if e.stuckAt != nil && *e.stuckAt == current.Delivered {
				return errStillFailing
			}
			return nil
		}
		if mine {
			began := time.Now()
			if rev, err = e.deliver(ctx, rows, current, rev); err != nil {
				e.noteFailure(ctx, err, time.Since(began), rows, current, rev)
				return err
			}
			current.Delivered, e.stuckAt, e.more = rows[len(rows)-1].Place, nil, 0
		}
		current.By = e.client.Self().Name
		if result, err := e.record(ctx, current, rev); err != nil || mine && result.OK && !more {
			return err
		}
	}
}

// noteFailure stores how far a delivery came, and gives the sink up if another member may do better.
func (e *exporter) noteFailure(ctx context.Context, failure error, took time.Duration, rows []row, before progress, rev store.Revision) {
	after := before
	if part, is := errors.AsType[*Interrupted](failure); is && part.Delivered > 0 {
		after.Delivered = rows[part.Delivered-1].Place
		exported.WithLabelValues(e.sink.Name()).Add(float64(part.Delivered))
	}
	if e.more = min(e.more+1, exportMore); e.stuckAt == nil || *e.stuckAt != after.Delivered {
		e.more = 0
	}
	e.stuckAt = new(after.Delivered)
	// The way from here may be what is broken. A quick failure that delivers nothing renews nothing, and so passes for neglect.
	if _, ofNetwork := errors.AsType[*net.OpError](failure); ofNetwork && rev != e.rev || took > exportNeglect && (ofNetwork || after == before) {
		after.By, e.yielded = "", true
	}
	if after != before {
		_, _ = e.record(ctx, after, rev) // Failing that, the next delivery does it.
	}
}

func (e *exporter) record(ctx context.Context, current progress, rev store.Revision) (store.Result, error) {
	key := progressKey(e.sink)
	return e.client.Do(ctx, store.Txn{If: []store.Cond{{Key: key, Rev: rev}}, Then: []store.Op{{Key: key, Value: codec.Encode(current)}}})
}

// deliver rewrites the sink's entry while a slow delivery lasts, so that no other member takes it for neglect.
// It returns the entry's revision.
func (e *exporter) deliver(ctx context.Context, rows []row, current progress, rev store.Revision) (store.Revision, error) {
	batch, err := records.Unpack(bodies(rows))
	if err != nil {
		return rev, err
	}
	done := make(chan error, 1)
	go func() { done <- e.sink.Deliver(ctx, batch) }()
	for {
		select {
		case err := <-done:
			if err == nil {
				exported.WithLabelValues(e.sink.Name()).Add(float64(len(batch)))
			}
			return rev, err
		case <-time.After(exportNeglect / 3):
			if result, err := e.record(ctx, current, rev); err == nil && result.OK {
				rev = result.Rev
			}
		}
	}
}
