package archive

import (
	"cmp"
	"context"
	"database/sql"
	"errors"
	"slices"
	"sync"

	"stayline/internal/base/codec"
	"stayline/internal/base/ident"
	"stayline/internal/records"
)

// waiting indexes the records for which a full archive has no room, so that it can still answer queries.
// Their bodies stay in the member's copy of the ledger.
type waiting struct {
	mu      sync.Mutex
	indexed holding // The last record that it has looked at.
	entries []*waitingRecord
	byID    map[ident.CallID]*waitingRecord
}

type waitingRecord struct {
	row
	at       bound
	tenants  []string // Its own, and those that it reached.
	replaces bool     // It supersedes another record of its call.
}

// unfiled is what the waiting records change in a query's answer.
type unfiled struct {
	rows     []row
	replaced []ident.CallID // The file's records of these calls do not count.
}

func (b bound) compare(other bound) int {
	return cmp.Or(cmp.Compare(b.ended, other.ended), cmp.Compare(b.id, other.id))
}

func (w *waiting) forget() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.indexed, w.entries, w.byID = holding{}, nil, nil
}

// keepUp indexes records as they begin to wait. A query would run out of time if it had to do that for tens of thousands.
func (w *waiting) keepUp(ctx context.Context, db *database, now local) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.update(ctx, db, now)
}

// selected is database.selected for the records that wait. The file must be read after it, since it may take some meanwhile.
func (w *waiting) selected(ctx context.Context, db *database, now local, query records.Query) (found unfiled, _ error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	low, high, err := bounds(query)
	if err := cmp.Or(err, w.update(ctx, db, now)); err != nil {
		return found, err
	}
	ordered := slices.All(w.entries)
	if query.NewestFirst {
		ordered = slices.Backward(w.entries)
	}
	for _, e := range ordered {
		if e.replaces {
			found.replaced = append(found.replaced, e.at.id)
		}
		if len(found.rows) <= pageSize(query) && e.at.compare(low) > 0 && e.at.compare(high) < 0 && (query.ID == "" || query.ID == e.at.id) &&
			(query.Tenant == "" || slices.Contains(e.tenants, query.Tenant)) {
			found.rows = append(found.rows, e.row)
		}
	}
	return found, nil
}

// update keeps what it has done if ctx ends, so that the next query gets further.
func (w *waiting) update(ctx context.Context, db *database, now local) (err error) {
	defer db.noteDamage(&err)
	held, err := db.holding()
	if err != nil || held.Fork != now.Fork() {
		return cmp.Or(err, errBehind)
	}
	if w.byID == nil || w.indexed.Fork != held.Fork {
		w.indexed, w.entries, w.byID = held, nil, map[ident.CallID]*waitingRecord{}
	}
	w.entries = slices.DeleteFunc(w.entries, func(e *waitingRecord) bool {
		taken := e.Place.Serial <= held.Serial
		if taken {
			delete(w.byID, e.at.id)
		}
		return taken
	})
	lookup, err := db.reader.PrepareContext(ctx, selectByID)
	if err != nil {
		return err
	}
	defer func() { _ = lookup.Close() }()
	for _, pending := range now.pending[len(now.upTo(max(held.Serial, w.indexed.Serial))):] {
		if err := w.add(ctx, lookup, row{place{Serial: pending.Serial}, pending.Body}); err != nil {
			return err
		}
		w.indexed.Serial = pending.Serial - 1 // The next may have the same serial.
	}
	w.indexed.Serial = max(w.indexed.Serial, now.Serial)
	slices.SortFunc(w.entries, func(a, b *waitingRecord) int { return a.at.compare(b.at) })
	return nil
}

// add treats an id that is taken as addRow will.
func (w *waiting) add(ctx context.Context, lookup *sql.Stmt, r row) error {
	record, err := codec.Decode[records.Record](r.Body)
	if err != nil {
		return err
	}
	earlier, err := w.find(ctx, lookup, record.ID)
	switch {
	case err != nil:
		return err
	case earlier == nil:
	case !earlier.StartedAt.Equal(record.StartedAt):
		record.ID = secondID(&record)
		return w.add(ctx, lookup, row{r.Place, codec.Encode(record)})
	case record.Supersedes(earlier):
		w.entries = slices.DeleteFunc(w.entries, func(e *waitingRecord) bool { return e.at.id == record.ID })
	default:
		return nil
	}
	r.Place.ID = record.ID
	added := &waitingRecord{r, bound{record.EndedAt.UnixMicro(), record.ID}, []string{record.Tenant}, earlier != nil}
	for _, reached := range record.Reached {
		added.tenants = append(added.tenants, reached.Tenant)
	}
	w.entries, w.byID[record.ID] = append(w.entries, added), added
	return nil
}

// find returns nil if no record has the id, here or in the file.
func (w *waiting) find(ctx context.Context, lookup *sql.Stmt, id ident.CallID) (*records.Record, error) {
	found := row{Place: place{ID: id}}
	if e := w.byID[id]; e != nil {
		found = e.row
	} else if err := lookup.QueryRowContext(ctx, id).Scan(&found.Place.Serial, &found.Body); errors.Is(err, sql.ErrNoRows) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	record, err := found.decode()
	return &record, err
}
