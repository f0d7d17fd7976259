package admin

import (
	"cmp"
	"context"
	"net/http"
	"sync"

	"stayline/internal/base/level"
	"stayline/internal/ledger"
	"stayline/internal/ledger/opening"
	"stayline/internal/operation/admin/api"
	"stayline/internal/store/replica"
)

// upgradeAPI knows and raises the cluster's level.
type upgradeAPI struct {
	Ledger replica.Log
	peers  *peers
}

// level is never stale, and waits for a new cluster to get its level.
func (s *upgradeAPI) level(ctx context.Context) (level.Level, error) {
	if s.peers.View().Level == level.Highest {
		return level.Highest, nil
	}
	if _, err := ledger.AwaitOpen(ctx, s.Ledger); err != nil {
		return level.Base, err
	}
	view, err := s.peers.freshView(ctx)
	if err != nil {
		return level.Base, err
	}
	return view.Level, nil
}

// allows returns what a check says of the cluster's level. It asks the store only before a refusal.
func (s *upgradeAPI) allows(ctx context.Context, check func(level.Level) error) error {
	if check(s.peers.View().Level) == nil {
		return nil
	}
	current, err := s.level(ctx)
	if err != nil {
		return err
	}
	return check(current)
}

// finish raises the level to the highest that this node knows.
func (s *upgradeAPI) finish(ctx context.Context, _ *none) (api.Upgraded, error) {
	for {
		view, err := s.peers.freshView(ctx)
		if err != nil {
			return api.Upgraded{}, err
		}
		if view.Floor == level.Highest {
			return api.Upgraded{Level: view.Floor}, opening.ReachFloor(ctx, s.peers.Store, s.Ledger)
		}
		if err := s.checkAll(ctx, roster(view)); err != nil {
			return api.Upgraded{}, err
		}
		if _, err := s.peers.Store.Do(ctx, view.RaiseFloor(level.Highest)); err != nil {
			return api.Upgraded{}, err
		}
	}
}

// checkAll asks the nodes themselves, since anything stored might be from before a roll-back.
func (s *upgradeAPI) checkAll(ctx context.Context, nodes []api.Node) error {
	refusals := make([]error, len(nodes))
	var asking sync.WaitGroup
	for i, node := range nodes {
		asking.Go(func() {
			switch self, answers := s.peers.describe(ctx, node); {
			case !answers:
				refusals[i] = refuse(http.StatusConflict,
					"%s does not answer, so its release is unknown; start it or, if it is gone for good, run `stayline members remove %[1]s`", node.Name)
			case self.HighestLevel < level.Highest:
				refusals[i] = refuse(http.StatusConflict, "%s runs a release that does not know level %d; upgrade it first", node.Name, level.Highest)
			}
		})
	}
	asking.Wait()
	return cmp.Or(refusals...)
}
