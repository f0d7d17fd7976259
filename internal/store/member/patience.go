package member

import (
	"context"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/store"
)

// syncsBeforeARead is the most that a read waits for: those of an election, and of the root's database.
const syncsBeforeARead = 4

// Patiently bounds a read whose failure is taken for a lost majority. The context ends after least, with the cause DeadlineExceeded,
// and later if a majority
// runs on slow disks.
func (o Operator) Patiently(ctx context.Context, least time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		defer cancel(context.DeadlineExceeded)
		// A disk that has just turned slow shows how slow only as its sync goes on, so the members are asked again.
		began, asking := time.Now(), least/2
		for patience := least; clock.Pause(ctx, patience-asking-time.Since(began)); {
			before := patience
			if patience = least + syncsBeforeARead*o.slowestSync(ctx, asking); patience < before+asking {
				clock.Pause(ctx, max(patience, before)-time.Since(began))
				return
			}
		}
	}()
	return ctx, func() { cancel(nil) }
}

// slowestSync is 0 unless a majority of the members run.
func (o Operator) slowestSync(ctx context.Context, patience time.Duration) (slowest time.Duration) {
	members, running := o.Client.Members(), 0
	for _, reports := range describe.Each(ctx, o.Client.Probe(), members, patience, struct{}{}) {
		if len(reports) > 0 && reports[0].Running {
			running, slowest = running+1, max(slowest, reports[0].syncTime())
		}
	}
	if running < store.Majority(len(members)) {
		return 0
	}
	return slowest
}
