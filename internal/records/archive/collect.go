package archive

import (
	"context"
	"errors"
	"sort"
	"time"

	"stayline/internal/base/durable"
	"stayline/internal/base/ident"
	"stayline/internal/ledger"
	"stayline/internal/store/replica"
)

// local is what the member's own copy of the ledger says about records at one moment.
type local struct {
	ledger.Status
	pending []ledger.Record
}

// upTo returns the pending records up to a serial.
func (l local) upTo(serial ident.Serial) []ledger.Record {
	return l.pending[:sort.Search(len(l.pending), func(i int) bool { return l.pending[i].Serial > serial })]
}

var errBehind = errors.New("the member's copy of the ledger is behind")

// readLocal returns the member's own copy once that has every change that came before the call. Reading the records
// from the leader would double what it has to send.
func (a *Archive) readLocal(ctx context.Context) (now local, _ error) {
	status, err := ledger.AwaitOpen(ctx, a.config.Ledger)
	for patience := time.After(copyPatience); err == nil; {
		more := a.config.Local.Inspect(func(replica.Index) {
			now = local{ledger.Inspect(a.config.State, &ledger.GetStatus{}), a.config.State.Pending(0)}
		})
		if now.Open && now.Serial >= status.Serial && forkIndex(now.Forks, status.Fork()) >= 0 {
			break
		}
		select {
		case <-more:
		case <-patience:
			err = errBehind
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	return now, err
}

// collect returns, with the file to read, once that holds every record written before it was called.
// It returns the file with errFull too, if that lacks only records which are still in the ledger.
func (a *Archive) collect(ctx context.Context) (*database, local, error) {
	select {
	case a.turn <- struct{}{}:
		defer func() { <-a.turn }()
	case <-ctx.Done():
		return nil, local{}, ctx.Err()
	}
	consented := a.consent.given()
	for {
		db := a.db.Load()
		now, err := a.readLocal(ctx)
		if err != nil {
			return nil, now, err
		}
		done, err := a.mend(ctx, db, now)
		if err != nil {
			if ctx.Err() == nil {
				a.standing.lacks(err.Error())
			}
			return nil, now, err
		}
		if !done {
			continue
		}
		if consented { // It must not apply to some later loss.
			if err := durable.Remove(string(a.consent)); err != nil {
				return nil, now, err
			}
		}
		if err = db.takePending(ctx, now); err == nil {
			db.waiting.forget()
		}
		return db, now, err
	}
}

// mend takes one step towards a sound file with every record that has left the ledger, or reports that it is one.
func (a *Archive) mend(ctx context.Context, db *database, now local) (done bool, _ error) {
	held, damage := db.held.Load(), db.damaged()
	switch {
	case damage != nil:
		return false, a.replaceDamaged(ctx, db, now, damage)
	case held == nil:
		file, err := db.prepare(ctx)
		if err != nil {
			return false, err
		}
		if !a.ours(file, now) {
			return false, a.setAside(db, fileName+" is not known to be this cluster's")
		}
		if err := db.claim(ctx, a.config.Cluster); err != nil {
			return false, err
		}
		return false, db.rewind(ctx, file.held, now)
	case held.Fork != now.Fork() || held.Serial > now.Serial:
		a.standing.lost("the ledger's history has begun anew")
		return false, db.rewind(ctx, *held, now)
	case held.Serial < now.Trimmed:
		return false, a.catchUp(ctx, db, now)
	}
	orphans, err := db.hasOrphans(ctx)
	if orphans {
		a.standing.lost("it is merging back records from before the ledger's history began anew")
	} else if err == nil {
		a.standing.whole()
	}
	return true, err
}

func (d *database) takePending(ctx context.Context, now local) error {
	pendingRecords.Set(float64(len(now.pending)))
	held := holding{now.Fork(), now.Serial}
	var rows []row
	for _, record := range now.pending[len(now.upTo(d.held.Load().Serial)):] {
		rows = append(rows, row{place{Serial: record.Serial}, record.Body})
	}
	if len(rows) > 0 {
		return d.append(ctx, rows, held)
	}
	d.held.Store(&held)
	return nil
}
