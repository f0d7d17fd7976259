package member

import (
	"context"
	"time"

	"stayline/internal/base/clock"
)

// runClock slows the whole of Raft's clock. A member of an older build answers no heartbeat while it syncs, so a leader
// must be patient too.
func (r *raftServer) runClock(ctx context.Context) {
	beats := time.NewTicker(heartbeat)
	defer beats.Stop()
	for waited := 1; ; waited++ {
		select {
		case <-ctx.Done():
			return
		case <-beats.C:
			if waited >= r.log.pace().stretch() {
				r.tick(ctx)
				waited = 0
			}
		}
	}
}

func (r *raftServer) tick(ctx context.Context) {
	select {
	case r.ticks <- time.Time{}:
	case <-ctx.Done():
	}
}

// hurryFirstElection lets the first founder's timeout run out once all founders run, since it may not campaign yet.
func (r *raftServer) hurryFirstElection(ctx context.Context) {
	for r.seating > 0 && r.Lead() == 0 && clock.Pause(ctx, retryEvery) {
		if seats := r.seats(); r.AppliedIndex() >= r.seating && seats[0].ID == r.id() && len(r.log.liveFollowers(r))+1 == len(seats) {
			for range 2*electionTicks - 1 {
				r.tick(ctx)
			}
			return
		}
	}
}

// keepSaving syncs the database each second, unless disks are slow. Nothing applies or is read during those two syncs,
// which would then be most of the time.
func (r *raftServer) keepSaving(ctx context.Context) {
	for applied := uint64(0); clock.Pause(ctx, time.Second); {
		if r.AppliedIndex() == applied || r.log.health.report(r.log.self).syncTime() > leaderSilence {
			continue
		}
		applied = r.AppliedIndex()
		saved := make(chan struct{})
		r.GoAttach(func() { // So it ends before etcd closes the database.
			r.save()
			close(saved)
		})
		select {
		case <-saved:
		case <-ctx.Done():
		}
	}
}
