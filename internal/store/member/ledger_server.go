package member

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/base/codec"
	"stayline/internal/cluster"
	"stayline/internal/store"
	"stayline/internal/store/replica/voter"
)

const (
	// followRootAfter is how long the two logs may have different leaders. With eight commits more, it outlasts a takeover's urgent writes.
	followRootAfter = 2 * time.Second
)

// ledgerServer is the ledger's voter, as a server.
type ledgerServer struct {
	*voter.Voter
	log  *ledgerLog
	plan plan
}

func (r *ledgerServer) id() raftID                   { return r.ID() }
func (r *ledgerServer) leaderID() raftID             { return r.Status().Leader }
func (r *ledgerServer) position() position           { return position{r.Status().Term, r.Applied()} }
func (r *ledgerServer) seats() []seat                { return r.Status().Seats }
func (r *ledgerServer) elected() <-chan struct{}     { return r.Status().Elected }
func (r *ledgerServer) followed() bool               { return !r.plan.fresh || r.Status().Term > foundingTerm }
func (r *ledgerServer) describe(own *report)         { own.Removed = r.Status().Removed }
func (r *ledgerServer) withheld() string             { return "" }
func (r *ledgerServer) answered(cluster.Member)      {}
func (r *ledgerServer) alone() bool                  { return r.plan.alone }
func (r *ledgerServer) ledAt() time.Time             { return r.LedAt() }
func (r *ledgerServer) forgetLeader(context.Context) { r.ForgetLeader() }
func (*ledgerServer) guard(watch func() error) error { return watch() }

func (r *ledgerServer) campaign(_ context.Context, order ...raftID) { r.Campaign(order...) }

func (r *ledgerServer) settled(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, r.log.pace().timeout())
	defer cancel()
	leader, known := leaderOf(r)
	if known {
		_, _, err := r.log.prove(ctx, leader.Member)
		known = err == nil
	}
	return known
}

// transfer gives up early, since batches wait meanwhile.
func (r *ledgerServer) transfer(ctx context.Context, heir raftID) {
	ctx, cancel := context.WithTimeout(ctx, leaderSilence+r.log.pace().election())
	defer cancel()
	r.Transfer(heir)
	for elected := r.elected(); r.leaderID() == 0 || leads(r); elected = r.elected() {
		select {
		case <-elected:
		case <-ctx.Done():
			if leads(r) {
				r.Transfer(r.id()) // That is how Raft calls a transfer off.
			}
			return
		}
	}
}

func (r *ledgerServer) promote(ctx context.Context, s seat) (err error) {
	if r.CaughtUp(s.ID) {
		_, err = r.Promote(ctx, s)
	}
	return err
}

func (r *ledgerServer) remove(ctx context.Context, s seat) error {
	_, err := r.Remove(ctx, s)
	return err
}

func (r *ledgerServer) stopped() error {
	if err := r.Err(); err != nil {
		return fmt.Errorf("%w: %w", errBroken, err)
	}
	if r.Removed(r.id()) {
		return errRemoved
	}
	return nil
}

func (r *ledgerServer) close(wait func()) error {
	wait()
	r.Close()
	if err := r.Err(); err != nil {
		return fmt.Errorf("%w: %w", errBroken, err)
	}
	return nil
}

func (r *ledgerServer) duties() []func(context.Context) {
	return []func(context.Context){r.begin, r.followRootsLeader, func(ctx context.Context) { r.log.reconcile(ctx, r, r.followRoster) }}
}

// begin calls the first election once every founder runs, and serves clients once the root knows of it.
func (r *ledgerServer) begin(ctx context.Context) {
	for !r.followed() && clock.Pause(ctx, retryEvery) {
		if seats := r.seats(); len(seats) > 0 && seats[0].ID == r.id() && len(r.log.liveFollowers(r))+1 == len(seats) {
			r.Campaign()
		}
	}
	for ctx.Err() == nil {
		if r.leaderID() != 0 && r.noteBegun(ctx) == nil {
			r.ServeClients()
			return
		}
		clock.Pause(ctx, retryEvery)
	}
}

func (r *ledgerServer) noteBegun(ctx context.Context) error {
	agreed, err := agreeFounding(ctx, r.log.client, founding{Begun: true})
	if err == nil && !agreed.Begun {
		agreed.Begun = true
		_, err = r.log.client.Do(ctx, store.Txn{Then: []store.Op{{Key: foundingKey, Value: codec.Encode(agreed)}}})
	}
	return err
}

// followRootsLeader keeps both logs' leaders on one member, so that the loss of any other needs no election.
func (r *ledgerServer) followRootsLeader(ctx context.Context) {
	for since, apart := time.Now(), (seat{}); clock.Pause(ctx, 2*reconcileEvery); {
		heir := r.rootsLeader()
		if heir != apart {
			since, apart = time.Now(), heir
		}
		if heir.ID != 0 && time.Since(since) > followRootAfter+8*r.log.pace().commit() && r.CaughtUp(heir.ID) {
			r.transfer(ctx, heir.ID)
			since = time.Now()
		}
	}
}

// rootsLeader returns the seat of the root's leader, if that is a follower of this member and has applied enough to lead.
func (r *ledgerServer) rootsLeader() seat {
	for _, rooted := range r.log.root.peers.all() {
		if !leads(r) || !rooted.commits() || time.Since(rooted.at) > recently {
			continue
		}
		for _, follower := range r.log.liveFollowers(r) {
			if follower.Member == rooted.Member && follower.Last.Index+maxLag > follower.ownIndex {
				return seat{ID: follower.ID, Member: follower.Member}
			}
		}
	}
	return seat{}
}

// followRoster makes the ledger's voters those that the root lists or lets vote. It works from the lists alone, so it mends
// whatever a crash left half done.
func (r *ledgerServer) followRoster(ctx context.Context, lastHeard learners) error {
	root := r.log.root.running()
	if root == nil {
		return nil
	}
	rooted, known := membersOf(voters(root.seats())), r.log.client.Members()
	// The root is spared a read while the same members vote in both logs.
	if !slices.ContainsFunc(r.seats(), func(s seat) bool {
		return s.Learner || !slices.Contains(known, s.Member) || !slices.Contains(rooted, s.Member)
	}) {
		return nil
	}
	current, err := readRoster(ctx, r.log.client)
	if err != nil || current.rev == 0 {
		return err
	}
	var waits []error
	for _, s := range r.seats() {
		retired := current.retired[s.Member.Name]
		belongs := slices.Contains(current.List, s.Member) || slices.Contains(rooted, s.Member) && !retired
		switch {
		case s.Learner && !retired:
			waits = append(waits, r.log.tendLearner(ctx, r, s, belongs, lastHeard))
		case s.Learner:
			waits = append(waits, r.log.unseat(ctx, r, s))
		case !belongs:
			waits = append(waits, r.unseatVoter(ctx, s))
		}
	}
	return errors.Join(waits...)
}

func (r *ledgerServer) unseatVoter(ctx context.Context, s seat) error {
	rest := slices.DeleteFunc(voters(r.seats()), func(other seat) bool { return other.ID == s.ID })
	if alive := r.log.aliveAmong(membersOf(rest)); alive < store.Majority(len(rest)) {
		return fmt.Errorf("without %s, only %d of the ledger's %d members would be alive", s.Member.Name, alive, len(rest))
	}
	return r.log.unseat(ctx, r, s)
}
