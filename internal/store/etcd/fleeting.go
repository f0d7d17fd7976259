package etcd

import (
	"context"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"stayline/internal/store"
)

// Fleeting keys hang on an etcd lease that is never renewed. The client takes a new one in the background,
// so that no write waits for it, and stops using each while it still has store.FleetingLife to run.
// A lease's end stops every write while it deletes its keys and syncs the database, so leases are few and small.
const (
	fleetingEvery  = 30 * time.Second
	fleetingKeys   = 1000
	fleetingUsable = fleetingEvery + 10*time.Second
	fleetingTTL    = store.FleetingLife + fleetingUsable + 6*time.Second
)

type fleeting struct {
	current atomic.Pointer[grant]
	full    chan struct{} // The current lease has fleetingKeys.
}

type grant struct {
	id    int64
	asked time.Time
	keys  atomic.Int64
}

func (c *Client) keepFleetingLease() {
	for c.ctx.Err() == nil {
		if _, err := c.grantLease(c.ctx); err != nil && c.ctx.Err() == nil {
			c.config.Log.Warn("the store refused a lease", "err", err)
		}
		select {
		case <-c.ctx.Done():
		case <-c.fleeting.full:
		case <-time.After(fleetingEvery):
		}
	}
}

// fleetingLease returns the lease for a batch's fleeting keys.
func (c *Client) fleetingLease(ctx context.Context, txns []store.Txn) (int64, error) {
	current := c.fleeting.current.Load()
	if current == nil || time.Since(current.asked) >= fleetingUsable {
		return c.grantLease(ctx)
	}
	for _, txn := range txns {
		for _, op := range txn.Then {
			if op.Fleeting && current.keys.Add(1) == fleetingKeys {
				select {
				case c.fleeting.full <- struct{}{}:
				default:
				}
			}
		}
	}
	return current.id, nil
}

func (c *Client) grantLease(ctx context.Context) (int64, error) {
	type granted struct {
		*pb.LeaseGrantResponse
		asked time.Time
	}
	answer, err := hedge(ctx, c, c.writing(nil), func(ctx context.Context, conn *grpc.ClientConn) (granted, error) {
		asked := time.Now()
		answer, err := pb.NewLeaseClient(conn).LeaseGrant(ctx, &pb.LeaseGrantRequest{TTL: int64(fleetingTTL.Seconds())})
		return granted{answer, asked}, err
	})
	if err != nil {
		return 0, err
	}
	c.fleeting.current.Store(&grant{id: answer.ID, asked: answer.asked})
	return answer.ID, nil
}
