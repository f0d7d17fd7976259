package etcd

import (
	"context"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"stayline/internal/clock"
	"stayline/internal/store"
)

// Fleeting keys hang on an etcd lease that is never renewed. The client takes a new one in the background,
// so that no write waits for it, and stops using each while it still has store.FleetingLife to run.
const (
	fleetingEvery  = 5 * time.Second
	fleetingUsable = 20 * time.Second
	fleetingTTL    = store.FleetingLife + fleetingUsable + 6*time.Second
)

type fleeting struct{ current atomic.Pointer[grant] }

type grant struct {
	id    int64
	asked time.Time
}

func (c *Client) keepFleetingLease() {
	for {
		if _, err := c.grantLease(c.ctx); err != nil && c.ctx.Err() == nil {
			c.config.Log.Warn("the store refused a lease", "err", err)
		}
		if !clock.Pause(c.ctx, fleetingEvery) {
			return
		}
	}
}

func (c *Client) fleetingLease(ctx context.Context) (int64, error) {
	if current := c.fleeting.current.Load(); current != nil && time.Since(current.asked) < fleetingUsable {
		return current.id, nil
	}
	return c.grantLease(ctx)
}

func (c *Client) grantLease(ctx context.Context) (int64, error) {
	type granted struct {
		*pb.LeaseGrantResponse
		asked time.Time
	}
	answer, err := hedge(ctx, c, &c.writeTime, c.writeTime.patience(nil), c.ranked, func(ctx context.Context, conn *grpc.ClientConn) (granted, error) {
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
