package archive

import (
	"context"
	"slices"

	"stayline/internal/base/clock"
	"stayline/internal/ledger"
	"stayline/internal/store/replica"
)

// Rescue implements member.Archive.
func (a *Archive) Rescue(ctx context.Context, replay func(replica.Machine) error) error {
	old := ledger.New()
	if err := replay(old); err != nil {
		return err
	}
	var stored [][]byte
	for _, record := range old.Pending(0) {
		stored = append(stored, record.Body)
	}
	for forks := ledger.Inspect(old, &ledger.GetStatus{}).Forks; len(stored) > 0; clock.Pause(ctx, briefPause) {
		now, err := ledger.AwaitOpen(ctx, a.config.Ledger)
		if err != nil {
			return err
		}
		// The old history's other members may not all have stopped yet.
		if !slices.ContainsFunc(forks, func(fork ledger.Fork) bool { return fork.Name == now.Fork() }) {
			return submit(ctx, a.config.Ledger, stored)
		}
	}
	return nil
}
