package member

import (
	"context"
	"errors"
	"time"

	"stayline/internal/base/clock"
)

// A leader resigns when its disk is this slow, and several times slower than a majority's, for a while.
const (
	slowSync  = 15 * time.Millisecond
	slowRatio = 4
	slowFor   = 2 * time.Second
)

// Resign hands leadership to the live member with the quickest disk. It does nothing on a follower or a lone member.
func (m *Member) Resign(ctx context.Context) error {
	r := m.raft.Load()
	if r == nil || !r.leads() || len(voters(r.seats())) == 1 {
		return nil
	}
	for r.leads() && ctx.Err() == nil {
		heirs := m.liveFollowers(r)
		if len(heirs) == 0 {
			return errors.New("no other member is alive to lead the store")
		}
		// Raft gives a transfer up after an election timeout.
		attempt, cancel := context.WithTimeout(ctx, electionTicks*heartbeat)
		_ = r.MoveLeader(attempt, uint64(r.id()), uint64(heirs[0].ID))
		cancel()
	}
	if r.leads() {
		return ctx.Err()
	}
	return nil
}

// resignIfSlow keeps the leadership on a quick disk.
func (m *Member) resignIfSlow(ctx context.Context, r *raftServer) {
	for quick := time.Now(); clock.Pause(ctx, healthEvery); {
		if !m.leadsSlowly(r) {
			quick = time.Now()
		} else if time.Since(quick) > slowFor {
			step, cancel := context.WithTimeout(ctx, storePatience)
			m.log.Warn("store leader resigns because its disk is slow", "sync", time.Duration(m.health.sync.Load()))
			if err := m.Resign(step); err != nil && ctx.Err() == nil {
				m.log.Warn("the store's leadership could not be passed on", "err", err)
			}
			cancel()
			quick = time.Now()
		}
	}
}

func (m *Member) leadsSlowly(r *raftServer) bool {
	own := time.Duration(m.health.sync.Load())
	if !r.leads() || own < slowSync {
		return false
	}
	others := m.majoritySync(r, r.id())
	return others > 0 && own > slowRatio*others
}
