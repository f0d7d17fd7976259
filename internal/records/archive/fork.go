package archive

import (
	"context"
	"crypto/rand"
	"math"
	"slices"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/ledger"
)

// When the ledger's history begins anew, an archive may hold records from serials that the new history does
// not share. They become orphans, which can be read here but have no place in the order. Each is submitted
// again, and so reaches every member, this one included, at a new serial.
const (
	orphanSerial ident.Serial = -1
	orphanBatch               = 2000
	adoptEvery                = time.Second
)

// goOnWithout gives up, on an operator's word, the records that left the ledger after a serial. Some member that does not
// answer may hold them, so the history forks there: if its disk returns, it finds them to be orphans.
func (a *Archive) goOnWithout(ctx context.Context, now local, held ident.Serial) error {
	_, err := ledger.Do(ctx, a.config.Ledger, &ledger.GiveUp{After: now.Fork(), Trimmed: now.Trimmed, Fork: ledger.Fork{Name: rand.Text(), Shared: held}})
	if err == nil {
		a.config.Log.Error("call records are given up: start a former member that holds them, or restore them from a backup",
			"first_serial", held+1, "last_serial", now.Trimmed)
	}
	return err
}

func forkIndex(forks []ledger.Fork, name string) int {
	return slices.IndexFunc(forks, func(fork ledger.Fork) bool { return fork.Name == name })
}

// shared returns the last serial that a history has in common with the last of forks.
func shared(forks []ledger.Fork, history string) ident.Serial {
	i := forkIndex(forks, history)
	if i < 0 {
		return 0
	}
	last := ident.Serial(math.MaxInt64)
	for _, later := range forks[i+1:] {
		last = min(last, later.Shared)
	}
	return last
}

// rewind joins a file that has held to the ledger's present history.
func (d *database) rewind(ctx context.Context, held holding, now local) (err error) {
	last := min(shared(now.Forks, held.Fork), now.Serial)
	if held.Fork == now.Fork() && held.Serial <= last {
		d.held.Store(&held)
		return nil
	}
	if held.Fork == now.Fork() { // It is ahead of the ledger, so one of the two is wrong. Only its rows can be believed.
		err := d.reader.QueryRowContext(ctx, `SELECT coalesce(max(rev), 0) FROM records WHERE rev BETWEEN 0 AND ?`, last).Scan(&last)
		if d.noteDamage(&err); err != nil {
			return err
		}
	}
	for changed := int64(orphanBatch); changed == orphanBatch; {
		if changed, err = d.orphan(ctx, last, orphanBatch); err != nil {
			return err
		}
	}
	return d.add(ctx, nil, holding{now.Fork(), min(held.Serial, last)})
}

func (a *Archive) adoptOrphans(ctx context.Context) error {
	for db := a.db.Load(); db.held.Load() != nil; {
		rows, _, err := db.after(ctx, place{Serial: orphanSerial}, orphanSerial, orphanBatch)
		if len(rows) == 0 {
			return err
		}
		for _, r := range rows { // One that does not decode would stop every archive.
			if _, err := r.decode(); err != nil {
				db.noteDamage(&err)
				return err
			}
		}
		// An archive that cannot take records in would submit the same ones again and again.
		if _, _, err := a.collect(ctx); err != nil {
			return err
		}
		if err := submit(ctx, a.config.Ledger, bodies(rows)); err != nil {
			return err
		}
		if _, _, err := a.collect(ctx); err != nil {
			return err
		}
	}
	return nil
}
