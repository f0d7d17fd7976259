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

// rankTime is how soon a leader has heard the rank that a view has given to the other members.
const rankTime = 3 * healthEvery / 2

// resign hands leadership to the live member with a quick disk and the best place. It does nothing on a follower or a lone member.
func (m *supervisor) resign(ctx context.Context) error {
	r := m.running()
	if r == nil || !leads(r) || len(voters(r.seats())) == 1 {
		return nil
	}
	for leads(r) && ctx.Err() == nil {
		heirs := m.liveFollowers(r)
		if len(heirs) == 0 {
			return errors.New("no other member is alive to lead the store")
		}
		// Raft gives a transfer up after an election timeout.
		attempt, cancel := context.WithTimeout(ctx, m.pace().timeout())
		r.transfer(attempt, heirs[0].ID)
		cancel()
	}
	if leads(r) {
		return ctx.Err()
	}
	return nil
}

// resignIfSlow keeps the leadership on a quick disk, and near the servers.
func (m *supervisor) resignIfSlow(ctx context.Context, r server) {
	for quick := time.Now(); clock.Pause(ctx, healthEvery); {
		slow := m.leadsSlowly(r)
		if !slow && !m.leadsFromAfar(r) {
			quick = time.Now()
		} else if time.Since(quick) > slowFor || m.leaving.Load() && time.Since(quick) > rankTime {
			step, cancel := m.patiently(ctx)
			if slow {
				m.log.Warn("store leader resigns because its disk is slow", "sync", time.Duration(m.health.sync.Load()))
			} else {
				m.log.Info("store leader resigns in favour of a member in a better place")
			}
			if err := m.resign(step); err != nil && ctx.Err() == nil {
				m.log.Warn("the store's leadership could not be passed on", "err", err)
			}
			cancel()
			quick = time.Now()
		}
	}
}

func (m *supervisor) leadsFromAfar(r server) bool {
	rank := int(m.rank.Load())
	if rank == 0 || !leads(r) {
		return false
	}
	heirs := m.liveFollowers(r)
	return len(heirs) > 0 && heirs[0].Rank < rank && heirs[0].Sync < slowSync
}

func (m *supervisor) leadsSlowly(r server) bool {
	own := time.Duration(m.health.sync.Load())
	if !leads(r) || own < slowSync {
		return false
	}
	others := m.paceWithout(r.seats(), r.id()).sync
	return others > 0 && own > slowRatio*others
}
