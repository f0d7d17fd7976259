package archive

import (
	"context"
	"errors"
	"slices"

	"stayline/internal/base/ident"
	"stayline/internal/ledger"
	"stayline/internal/store/replica"
)

// Merge implements member.Archive.
func (a *Archive) Merge(ctx context.Context, replay func(replica.Machine) error, alone bool) error {
	now, err := a.readLocal(ctx)
	if err != nil {
		return err
	}
	if led, err := ledger.AwaitOpen(ctx, a.config.Ledger); err != nil {
		return err
	} else if led.Fork() != now.Fork() {
		return errors.New("members of the old history have not stopped yet")
	}
	old := ledger.New()
	if err := replay(old); err != nil {
		return err
	}
	then := ledger.Inspect(old, &ledger.GetStatus{})
	from := partedAfter(then.Forks, now.Forks)
	// A sole voter's image goes on under the name that it had, and nothing shows since when.
	if alone && forkIndex(now.Forks, then.Fork()) >= 0 {
		if from, err = 0, a.disown(ctx); err != nil {
			return err
		}
	}
	var stored [][]byte
	for _, record := range old.Pending(from) {
		stored = append(stored, record.Body)
	}
	stranded, err := a.strandedIn(ctx, old, from)
	if err != nil {
		return err
	}
	return submit(ctx, a.config.Ledger, append(stored, stranded...))
}

// partedAfter returns the last serial that two histories have in common.
func partedAfter(one, other []ledger.Fork) ident.Serial {
	for _, fork := range slices.Backward(one) {
		if forkIndex(other, fork.Name) >= 0 {
			return min(shared(one, fork.Name), shared(other, fork.Name))
		}
	}
	return 0
}

// disown makes orphans of all the file's records. Those that the others have too get their places back as they are copied.
func (a *Archive) disown(ctx context.Context) error {
	db, now, err := a.collect(ctx)
	if err != nil {
		return err
	}
	a.turn <- struct{}{}
	defer func() { <-a.turn }()
	a.standing.lost("its records are of another history")
	return db.rewind(ctx, holding{}, now)
}

// Merging implements member.Archive. It goes by the file, which may not have been compared with the ledger yet.
func (a *Archive) Merging(ctx context.Context) (bool, error) {
	status, err := ledger.Get(ctx, a.config.Ledger, &ledger.GetStatus{})
	if err != nil {
		return false, err
	}
	var (
		file  = a.db.Load().reader
		fork  string
		found bool
	)
	// A file that is new or cannot be read has nothing to give.
	if file.QueryRowContext(ctx, `SELECT fork FROM holding`).Scan(&fork) == nil {
		_ = file.QueryRowContext(ctx, `SELECT EXISTS (SELECT 1 FROM records WHERE rev = ? OR rev > ?)`, orphanSerial, shared(status.Forks, fork)).Scan(&found)
	}
	return found, ctx.Err()
}
