package member

import (
	"context"
	"reflect"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver"

	"stayline/internal/base/clock"
)

// takeClock returns the channel on which a server that has not started yet gets Raft's ticks from now on.
// etcd's timeouts are fixed when it starts, and it has no way to be ticked from outside, so this reaches for its ticker.
// It panics if a release of etcd has moved that. See journal/store-timeouts.md for the other ways.
func takeClock(server *etcdserver.EtcdServer) chan<- time.Time {
	field := reflect.ValueOf(server).Elem().FieldByName("r").FieldByName("ticker")
	ticker, ticks := reflect.NewAt(field.Type().Elem(), field.UnsafePointer()).Interface().(*time.Ticker), make(chan time.Time, 1)
	ticker.Stop()
	ticker.C = ticks
	return ticks
}

// runClock slows the whole of Raft's clock. An etcd that syncs answers no heartbeat, so a leader must be patient too.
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
			r.KV().Commit()
			close(saved)
		})
		select {
		case <-saved:
		case <-ctx.Done():
		}
	}
}
