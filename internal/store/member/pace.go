package member

import (
	"context"
	"slices"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/store"
)

const (
	// leastTurn is what an election takes beyond its round trips and syncs.
	leastTurn = 6 * time.Millisecond
	// leastPatience is what a few writes in a row may take beyond theirs.
	leastPatience = 3 * time.Second
	// mostStretch keeps the root's heartbeats, which slow down with its clock, within a timeout that is not stretched.
	mostStretch = electionTicks * 3 / 4
)

// pace is how quick a majority is now. Every wait for the others' votes or writes follows from it.
type pace struct {
	sync time.Duration // Of the slowest disk in the quickest majority.
	trip time.Duration // To the farthest voter that answers, so that all members reckon much the same turns.
}

// turn is the head start that a candidate needs: its request for votes must reach the next before that one has won a pre-vote.
// It and its voters sync in a row, each behind a sync that is under way.
func (p pace) turn() time.Duration { return leastTurn + p.trip + 4*p.sync }

// election lasts from a pre-vote until the voters have heard from the winner.
func (p pace) election() time.Duration { return p.turn() + 2*p.trip }

// patience is for a step that commits up to four entries in a row.
func (p pace) patience() time.Duration { return leastPatience + 4*p.commit() }

func (p pace) commit() time.Duration { return p.trip + 2*p.sync }

// stretch is how many times slower Raft's clock must run for its timeout to outlast an election by half a second.
func (p pace) stretch() int {
	const timeout = electionTicks * heartbeat
	return min(1+int((p.election()+timeout/2)/timeout), mostStretch)
}

// timeout is Raft's shortest election timeout.
func (p pace) timeout() time.Duration { return time.Duration(p.stretch()) * electionTicks * heartbeat }

// syncTime is what a member's next sync may take. It passes over hiccups that are shorter than a leader may be silent.
func (r report) syncTime() time.Duration {
	if lately := max(r.LastSync, r.Stall); lately > leaderSilence {
		return min(max(lately, r.Sync), mostStretch*electionTicks*heartbeat/4) // A disk that hangs must not stop every clock.
	}
	return r.Sync
}

// paceWithout measures the voters among some seats, but for one if the others are a majority.
// With no seats it measures every member that answers.
func (m *supervisor) paceWithout(seats []seat, without raftID) (p pace) {
	all := voters(seats)
	counts := func(r report) bool {
		return len(all) == 0 || slices.ContainsFunc(all, func(s seat) bool { return s.ID != without && s.Member.Endpoint == r.Member.Endpoint })
	}
	var syncs []time.Duration
	for _, heard := range append(m.peers.all(), hearing{report: m.health.report(m.self), at: time.Now()}) {
		if counts(heard.report) && time.Since(heard.at) < recently {
			syncs, p.trip = append(syncs, heard.syncTime()), max(p.trip, m.peers.trip(heard.Member))
		}
	}
	if without != 0 && len(syncs) < store.Majority(len(all)) {
		return m.paceWithout(seats, 0)
	}
	if slices.Sort(syncs); len(syncs) > 0 {
		p.sync = syncs[min(len(syncs), store.Majority(max(len(all), len(syncs))))-1]
	}
	return p
}

// keepPace measures the root's voters for both logs, which share their disks and links.
func (m *supervisor) keepPace(ctx context.Context) {
	for clock.Pause(ctx, healthEvery) {
		var seats []seat
		if last := m.last.Load(); last != nil {
			seats = last.Seats
		}
		m.paced.Store(new(m.paceWithout(seats, 0)))
	}
}

func (s *site) pace() pace {
	if p := s.paced.Load(); p != nil {
		return *p
	}
	return pace{}
}

// patiently bounds a step that waits for the log.
func (s *site) patiently(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, s.pace().patience())
}
