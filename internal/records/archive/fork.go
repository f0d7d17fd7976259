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

// goOnWithout gives up the records that left the ledger after a serial, which no member holds. A former member
// may, so the history forks there: if its disk returns, it finds them to be orphans.
func (a *Archive) goOnWithout(ctx context.Context, now local, held ident.Serial) error {
	_, err := ledger.Do(ctx, a.config.Ledger, &ledger.GiveUp{After: now.Fork(), Trimmed: now.Trimmed, Fork: ledger.Fork{Name: rand.Text(), Shared: held}})
	if err == nil {
		a.config.Log.Error("call records are on no member's disk: start a former member that holds them, or restore them from a backup",
			"first_serial", held+1, "last_serial", now.Trimmed)
	}
	return err
}

// rewind joins the archive to the ledger's present history.
func (a *Archive) rewind(ctx context.Context, now local) (err error) {
	held, shared := *a.held.Load(), ident.Serial(0)
	if i := slices.IndexFunc(now.Forks, func(fork ledger.Fork) bool { return fork.Name == held.Fork }); i >= 0 {
		shared = math.MaxInt64
		for _, later := range now.Forks[i+1:] {
			shared = min(shared, later.Shared)
		}
	}
	for changed := int64(orphanBatch); changed == orphanBatch; {
		if changed, err = a.db.orphan(ctx, shared, orphanBatch); err != nil {
			return err
		}
	}
	return a.add(ctx, nil, holding{now.Fork(), min(held.Serial, shared)})
}

func (a *Archive) adoptOrphans(ctx context.Context) error {
	for a.held.Load() != nil {
		rows, err := a.db.after(ctx, place{Serial: orphanSerial}, orphanSerial, orphanBatch)
		if len(rows) == 0 {
			return err
		}
		if err := submit(ctx, a.config.Ledger, bodies(rows)); err != nil {
			return err
		}
		if _, err := a.collect(ctx); err != nil {
			return err
		}
	}
	return nil
}
