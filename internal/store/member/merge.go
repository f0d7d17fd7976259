package member

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/cluster"
	"stayline/internal/store/probe"
	"stayline/internal/store/replica"
	ledgerdisk "stayline/internal/store/replica/disk"
	"stayline/internal/store/replica/voter"
)

// A ledger that is given up may hold call records that no other member has. It then goes to unmergedDir, and stays there
// until the present ledger has committed them. So the folder is the task, and it outlasts restarts and a full ledger.
// The member votes meanwhile, since the others may have no room for the records until it does.

const (
	unmergedDir              = "unmerged"
	unmergedLedgers diskDirs = "*" + ledgerDirs
	mergeEvery               = 250 * time.Millisecond
	mergeRetry               = 5 * time.Second

	// askMerging is answered with whether the member may hold call records that the others lack.
	askMerging probe.Method[struct{}, bool] = "/member/merging"
)

func (s *site) unmerged() []string {
	paths, _ := unmergedLedgers.all(filepath.Join(s.dir, unmergedDir)) // There may be no such folder.
	return paths
}

func (l *ledgerLog) keepMerging(ctx context.Context) {
	for clock.Pause(ctx, mergeEvery) {
		if v := l.voter(); v == nil || v.Applied() == 0 { // Until then the state in memory may be the old ledger's.
			continue
		}
		for _, path := range l.unmerged() {
			if err := l.merge(ctx, path); err != nil && ctx.Err() == nil {
				l.log.Warn("the call records of an old ledger are not merged back yet", "folder", path, "error", err)
				clock.Pause(ctx, mergeRetry)
			}
		}
	}
}

func (l *ledgerLog) merge(ctx context.Context, path string) error {
	old, err := ledgerdisk.Open(path)
	if err != nil {
		return err
	}
	replay := func(machine replica.Machine) error { return voter.Replay(old, machine) }
	if err := errors.Join(l.archive.Merge(ctx, replay, ledgerDisk(path, old, false).sole()), old.Close()); err != nil {
		return err
	}
	return l.move(path, asideDir, filepath.Base(path))
}

func (l *ledgerLog) answerMerging(ctx context.Context, _ struct{}) (bool, error) {
	// A ledger that has not been judged yet may still become a task.
	if own, unread := l.report(); unread != nil || !own.Running && own.replaced(l.peers.reports()) != "" || len(l.unmerged()) > 0 {
		return true, nil //nolint:nilerr // An error would pass for the silence of a dead member.
	}
	ctx, cancel := context.WithTimeout(ctx, leastPatience)
	defer cancel()
	merging, unknown := l.archive.Merging(ctx)
	return merging || unknown != nil, nil
}

// checkMerged fails while a member that is to leave may hold call records that the others lack. A dead one cannot be
// waited for, and keeps its disk.
func checkMerged(ctx context.Context, client *probe.Client, leaving cluster.Member, listed bool) error {
	ctx, cancel := context.WithTimeout(ctx, leastPatience+greetPatience)
	defer cancel()
	switch merging, err := askMerging.Call(ctx, client, leaving.Endpoint, struct{}{}); {
	case merging:
		return fmt.Errorf("%s is still merging back call records that only it may hold", leaving.Name)
	case errors.Is(err, probe.ErrUnknownMethod) && !listed: // For a listed one, Archive.HeldBy waits.
		return fmt.Errorf("%s is joining, and must be upgraded or stopped first", leaving.Name)
	}
	return nil
}
