package member

import (
	"context"
	"errors"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"stayline/internal/base/clock"
)

const (
	tidyEvery = 100 * time.Millisecond
	// A file is rewritten when it is twice the size of its contents, and wastes at least this much. That must
	// have lasted for several histories: a busy store soon fills again what a compaction has freed.
	minWaste       = 64 << 20
	wasteHistories = 3
)

// tidy keeps the store small.
func (m *rootLog) tidy(ctx context.Context, r *raftServer) {
	history := m.history
	slice := history / historySlices
	for last, snug := (time.Time{}), time.Now(); clock.Pause(ctx, tidyEvery); {
		if time.Since(last) < slice || r.Lead() == 0 {
			continue
		}
		last = time.Now()
		step, cancel := m.patiently(ctx)
		var err error
		if leads(r) {
			err = m.compact(step, r, slice)
		}
		// Members find the same waste at the same time, and must not all stop applying together.
		turn := 2 * slice * time.Duration(slices.IndexFunc(r.seats(), func(s seat) bool { return s.ID == r.id() }))
		switch {
		case !m.couldShrink(r):
			snug, err = last, errors.Join(err, liftAlarm(step, r))
		case time.Since(snug) > wasteHistories*history+turn || len(r.Alarms()) > 0:
			err = errors.Join(err, m.defragment(step, r))
		}
		cancel()
		if err != nil && ctx.Err() == nil {
			m.log.Warn("upkeep of the store failed", "err", err)
		}
	}
}

func (m *rootLog) couldShrink(r *raftServer) bool {
	size, used := r.Backend().Size(), r.Backend().SizeInUse()
	return size >= 2*used && size-used >= minWaste && m.health.free.Load() >= uint64(used)+resumeFree
}

// defragment gives free pages back. The member applies nothing meanwhile, so a leader first steps down.
func (m *rootLog) defragment(ctx context.Context, r *raftServer) error {
	if err := m.resign(ctx); err != nil {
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
