package member

import (
	"context"

	"stayline/internal/cluster"
	"stayline/internal/store/etcd"
	"stayline/internal/store/quorum"
)

// CatchUpEntries is how far a member may be behind and need no snapshot.
const CatchUpEntries = catchUpEntries

// Campaign starts a pre-vote now, and reports whether the member runs.
func (m *Member) Campaign(ctx context.Context) bool {
	r := m.root.running()
	if r != nil {
		r.campaign(ctx)
	}
	return r != nil
}

// Seats returns the root's and the ledger's seats as another member reports them, or nil if it does not answer.
func Seats(ctx context.Context, client *etcd.Client, of cluster.Member) (logs [2][]quorum.Seat) {
	reports, _ := describe.Call(ctx, client.Probe(), of.Endpoint, struct{}{})
	for i, r := range reports {
		logs[i] = r.Seats
	}
	return logs
}

// Terms returns the root's and the ledger's term as a member reports them.
func Terms(ctx context.Context, client *etcd.Client, of cluster.Member) (terms [2]uint64) {
	reports, _ := describe.Call(ctx, client.Probe(), of.Endpoint, struct{}{})
	for i, r := range reports {
		terms[i] = r.Last.Term
	}
	return terms
}
