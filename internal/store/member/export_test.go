package member

import (
	"context"

	"go.etcd.io/etcd/client/pkg/v3/types"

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

// CutOff keeps the root from hearing the other members until mend is called.
func (m *Member) CutOff() (mend func()) {
	r := m.root.running().(*raftServer)
	each := func(do func(types.ID)) {
		for _, s := range r.seats() {
			if s.ID != r.id() {
				do(types.ID(s.ID))
			}
		}
	}
	each(r.CutPeer)
	return func() { each(r.MendPeer) }
}

// Database returns what identifies the root's database, which a snapshot replaces.
func (m *Member) Database() any { return m.root.running().(*raftServer).Backend() }

// IsCopy reports whether the root's database counts as another member's copy.
func (m *Member) IsCopy() bool {
	r := m.root.running().(*raftServer)
	return r.tally.isCopied(r.Backend())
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
