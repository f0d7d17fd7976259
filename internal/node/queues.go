package node

import (
	"context"
	"time"

	"stayline/internal/base/chore"
	"stayline/internal/base/clock"
	"stayline/internal/queues"
)

// readQueues keeps the readings from which queues' counts of the day follow, while the node leads the store.
func (n *node) readQueues(ctx context.Context) error {
	meter := queues.Meter{Log: n.ledger}
	chore.Chore{Name: "queue_readings", Every: time.Second, Do: func(ctx context.Context) error {
		dir := n.provisioning.Current()
		if !dir.HasQueues("") || !n.time.Agreed() || !n.leads() { // A cluster that has a queue is at level 2.
			return nil
		}
		ctx, cancel := context.WithTimeout(ctx, time.Minute)
		defer cancel()
		return meter.Read(ctx, dir, clock.Now())
	}}.Repeat(ctx, n.log)
	return nil
}
