package member

import (
	"context"
	"slices"
	"time"

	"stayline/internal/cluster"
	"stayline/internal/store/quorum"
)

const (
	reconcileEvery = 100 * time.Millisecond
	// maxLag is how many entries a learner may be behind, by a report that is itself a little old, and be promoted.
	maxLag          = 1000
	learnerPatience = time.Minute
)

// learners says when each was last heard.
type learners map[raftID]time.Time

// reconcile makes one step of a change of members after another, for as long as the member leads.
func (m *supervisor) reconcile(ctx context.Context, r server, step func(context.Context, learners) error) {
	last, heard := "", learners{}
	for ctx.Err() == nil {
		elected := r.elected()
		if leads(r) {
			stepping, cancel := m.patiently(ctx)
			if err := step(stepping, heard); err != nil && err.Error() != last && ctx.Err() == nil {
				last = err.Error()
				m.log.Info("a change of the store's members waits", "reason", err)
			}
			cancel()
		}
		select {
		case <-ctx.Done():
		case <-elected:
		case <-time.After(reconcileEvery):
		}
	}
}

// caughtUp takes a learner's own word: Raft knows what it has stored, but not what it has applied.
var caughtUp = func(heard hearing) bool { return heard.Last.Index+maxLag > heard.ownIndex }

// tendLearner promotes a learner that may vote and has caught up, and frees the seat of one that has gone. It does not wait
// for the learner's archive, which may take hours to copy. Whatever relies on that asks for it, and never counts votes.
func (m *supervisor) tendLearner(ctx context.Context, r server, s seat, mayVote bool, lastHeard learners) error {
	heard, alive := m.peers.heardWithin(s, recently)
	if _, known := lastHeard[s.ID]; alive || !known {
		lastHeard[s.ID] = time.Now()
	}
	switch {
	case time.Since(lastHeard[s.ID]) > learnerPatience:
		return m.unseat(ctx, r, s)
	case alive && mayVote && caughtUp(heard):
		return r.promote(ctx, s)
	}
	return nil
}

func (m *supervisor) unseat(ctx context.Context, r server, s seat) error {
	if s.ID == r.id() {
		return m.resign(ctx)
	}
	return r.remove(ctx, s)
}

// aliveAmong counts those of some members that vote and answer.
func (m *supervisor) aliveAmong(members []cluster.Member) (alive int) {
	r := m.running()
	if r == nil {
		return 0
	}
	for _, s := range quorum.Voters(r.seats()) {
		if _, heard := m.peers.heardWithin(s, recently); (heard || s.ID == r.id()) && slices.Contains(members, s.Member) {
			alive++
		}
	}
	return alive
}
