package member

import (
	"cmp"
	"context"
	"errors"
	"time"

	"stayline/internal/clock"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

const (
	tidyEvery      = 100 * time.Millisecond
	defaultHistory = 5 * time.Minute
	// History is dropped in this many slices. A store that has grown past crowded keeps only the last two.
	historySlices = 30
	crowded       = 512 << 20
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

// tidy keeps the store small, and its leadership on a quick disk.
func (m *Member) tidy(ctx context.Context, r *raftServer) {
	var checkpoints []checkpoint
	history := cmp.Or(m.config.History, defaultHistory)
	for last, quick, snug := time.Now(), time.Now(), time.Now(); clock.Pause(ctx, tidyEvery); {
		step, cancel := context.WithTimeout(ctx, storePatience)
		var err error
		if !m.leadsSlowly(r) {
			quick = time.Now()
		} else if time.Since(quick) > slowFor {
			m.log.Warn("store leader resigns because its disk is slow", "sync", time.Duration(m.health.sync.Load()))
			err, quick = m.Resign(step), time.Now()
		}
		if time.Since(last) >= history/historySlices && err == nil {
			last = time.Now()
			checkpoints, err = compact(step, r, history, append(checkpoints, checkpoint{last, r.KV().Rev()}))
			switch {
			case !m.couldShrink(r):
				snug, err = last, errors.Join(err, liftAlarm(step, r))
			case time.Since(snug) > history || len(r.Alarms()) > 0:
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

// compact drops old history, and returns the checkpoints that are still to come. Followers keep theirs too,
// so that elections do not put compaction off.
func compact(ctx context.Context, r *raftServer, keep time.Duration, checkpoints []checkpoint) ([]checkpoint, error) {
	if r.Backend().SizeInUse() > crowded {
		keep = 2 * keep / historySlices
	}
	var rev int64
	for len(checkpoints) > 0 && time.Since(checkpoints[0].at) > keep {
		rev, checkpoints = checkpoints[0].rev, checkpoints[1:]
	}
	if !r.leads() || rev <= max(r.KV().FirstRev(), 0) {
		return checkpoints, nil
	}
	_, err := r.Compact(ctx, &pb.CompactionRequest{Revision: rev})
	return checkpoints, err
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
