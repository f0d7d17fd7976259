package member

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"stayline/internal/clock"
)

const (
	tidyEvery      = 100 * time.Millisecond
	defaultHistory = 5 * time.Minute
	// The store's size and revision are noted this many times in the length of its history.
	historySlices = 30
	// A compaction reads every key and syncs the database for each thousand, so one is due only every few slices,
	// or when a crowded store has grown by half. A crowded store keeps only the last two slices.
	compactEvery = 6
	crowded      = 512 << 20
	// A file is rewritten when it is twice the size of its contents, and wastes at least this much. That must
	// have lasted as long as history is kept: a busy store soon fills again what a compaction has freed.
	minWaste = 64 << 20
	// A leader resigns when its disk is this slow, and several times slower than a majority's, for a while.
	slowSync  = 15 * time.Millisecond
	slowRatio = 4
	slowFor   = 2 * time.Second
)

// checkpoint is the store's revision at one time.
type checkpoint struct {
	at  time.Time
	rev int64
}

// compactor decides when history is dropped. Followers keep one too, so that elections do not put that off.
type compactor struct {
	slice       time.Duration
	checkpoints []checkpoint // Those that are still to be compacted.
	last        time.Time
	least       int64 // The store's least size since then.
}

// due notes the store's state, and returns the revision to compact to, or 0.
func (c *compactor) due(now checkpoint, size int64) (rev int64) {
	c.checkpoints, c.least = append(c.checkpoints, now), min(c.least, size)
	keep := historySlices * c.slice
	if size > crowded {
		keep = 2 * c.slice
	}
	if now.at.Sub(c.last) < compactEvery*c.slice && size <= max(crowded, c.least*3/2) {
		return 0
	}
	for now.at.Sub(c.checkpoints[0].at) >= keep {
		rev, c.checkpoints = c.checkpoints[0].rev, c.checkpoints[1:]
		c.last, c.least = now.at, size
	}
	return rev
}

// tidy keeps the store small, and its leadership on a quick disk.
func (m *Member) tidy(ctx context.Context, r *raftServer) {
	history := cmp.Or(m.config.History, defaultHistory)
	past := compactor{slice: history / historySlices}
	for last, quick, snug := time.Now(), time.Now(), time.Now(); clock.Pause(ctx, tidyEvery); {
		step, cancel := context.WithTimeout(ctx, storePatience)
		var err error
		if !m.leadsSlowly(r) {
			quick = time.Now()
		} else if time.Since(quick) > slowFor {
			m.log.Warn("store leader resigns because its disk is slow", "sync", time.Duration(m.health.sync.Load()))
			err, quick = m.Resign(step), time.Now()
		}
		if time.Since(last) >= past.slice && err == nil {
			last = time.Now()
			if rev := past.due(checkpoint{last, r.KV().Rev()}, r.Backend().SizeInUse()); r.leads() && rev > max(r.KV().FirstRev(), 0) {
				_, err = r.Compact(step, &pb.CompactionRequest{Revision: rev})
			}
			// Members find the same waste at the same time, and must not all stop applying together.
			turn := 2 * past.slice * time.Duration(slices.IndexFunc(r.seats(), func(s seat) bool { return s.ID == r.id() }))
			switch {
			case !m.couldShrink(r):
				snug, err = last, errors.Join(err, liftAlarm(step, r))
			case time.Since(snug) > history+turn || len(r.Alarms()) > 0:
				err = errors.Join(err, m.defragment(step, r))
			}
		}
		cancel()
		if err != nil && ctx.Err() == nil {
			m.log.Warn("upkeep of the store failed", "err", err)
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

func (m *Member) couldShrink(r *raftServer) bool {
	size, used := r.Backend().Size(), r.Backend().SizeInUse()
	return size >= 2*used && size-used >= minWaste && m.health.free.Load() >= uint64(used)+resumeFree
}

// defragment gives free pages back. The member applies nothing meanwhile, so a leader first steps down.
func (m *Member) defragment(ctx context.Context, r *raftServer) error {
	if err := m.Resign(ctx); err != nil {
		return err
	}
	m.log.Info("defragmenting the store", "bytes", r.Backend().Size(), "in_use", r.Backend().SizeInUse())
	return r.Defragment()
}

// liftAlarm lets writes go on once a member that outgrew its quota has shrunk.
func liftAlarm(ctx context.Context, r *raftServer) error {
	for _, alarm := range r.Alarms() {
		if alarm.Alarm == pb.AlarmType_NOSPACE && raftID(alarm.MemberID) == r.id() && r.Backend().Size() < quota*3/4 {
			_, err := r.Alarm(ctx, &pb.AlarmRequest{Action: pb.AlarmRequest_DEACTIVATE, MemberID: alarm.MemberID, Alarm: alarm.Alarm})
			return err
		}
	}
	return nil
}
