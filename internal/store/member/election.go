package member

import (
	"context"
	"slices"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/base/ident"
	"stayline/internal/store"
)

const (
	// leaderSilence is how long a follower bears with a leader whose lease nobody reports, beyond the way there and back.
	leaderSilence = 140 * time.Millisecond
	// False alarms raise that patience, and it falls again by a second in this many.
	patienceRecovery = 50
	// Members campaign in order of rank, a turn apart. The first waits a moment for the others to forget the leader.
	firstTurn = time.Millisecond
	lastRound = 500 * time.Millisecond
	// raftsTurn, in Raft's shortest timeouts, outlasts two of its longest and an election after them.
	raftsTurn = 6
	// recently is how long a peer counts as alive after its last report.
	recently = 3 * greetEvery
)

// watchLeader calls an election when the leader is reported lost, is silent, has stepped down or is missing.
func (m *supervisor) watchLeader(ctx context.Context, r server) {
	ticker := time.NewTicker(greetLeaderEvery)
	defer ticker.Stop()
	var (
		leader         seat
		known          bool
		since, checked = time.Now(), time.Now()
		patience       = leaderSilence
	)
	for {
		for leads(r) && clock.Pause(ctx, reconcileEvery) {
			m.forgetLost()
		}
		var reported ident.NodeName
		select {
		case <-ctx.Done():
			return
		case reported = <-m.lost:
		case <-ticker.C:
		}
		before := leader.ID
		if !known || r.leaderID() != before || reported != "" {
			leader, known = leaderOf(r)
		}
		// Time in which this process did not run is no evidence against the leader.
		if leader.ID != before || time.Since(checked) > leaderSilence/2 {
			since = time.Now()
		}
		patience, checked = max(leaderSilence, patience-time.Since(checked)/patienceRecovery), time.Now()
		silence := patience + m.peers.trip(leader.Member)
		heard, alive := m.peers.heardWithin(leader, silence)
		if known && alive && heard.Leader == leader.ID && heard.Stall <= 2*patience && reported == "" {
			continue
		}
		rest := m.paceWithout(r.seats(), leader.ID)
		// A leader whose disk hangs still answers, but it commits nothing, and could not even hand over.
		stalled := heard.Stall > 2*patience && heard.Stall > slowRatio*max(rest.sync, m.health.stall())
		silent := (!alive || stalled) && time.Since(since) > silence
		// Raft tells followers nothing when their leader steps down, and they would refuse to vote for a second.
		// A report from before its election says the same, and a busy member may be slow to give a newer one.
		vacant := alive && heard.Leader != leader.ID && heard.at.After(since) || !known && r.followed()
		if lost := silent || vacant && time.Since(since) > greetLeaderEvery+rest.election() || known && reported == leader.Member.Name; !lost || leads(r) || !votes(r) {
			continue
		}
		if known {
			m.client.Avoid(leader.Member.Name)
		}
		start := time.Now()
		if exhausted := replaceLeader(ctx, r, m.candidates(r, leader.ID), rest, m.peers.returned); exhausted {
			m.leaveToRaft(ctx, r)
		}
		switch next, elected := leaderOf(r); {
		case !known || !elected:
		case next.ID != leader.ID:
			m.log.Info("store leader replaced", "lost", leader.Member.Name, "leader", next.Member.Name, "took", time.Since(start))
		case silent:
			// The leader was only slow. On overloaded machines, alarms would otherwise keep the store from working.
			patience = min(2*patience, electionTicks*heartbeat)
		}
		since, checked = time.Now(), time.Now()
	}
}

// leaveToRaft waits for Raft's own timeouts if a majority has failed to elect in turns. Its elections then take longer
// than a turn, and each campaign would undo the last.
func (m *supervisor) leaveToRaft(ctx context.Context, r server) {
	elected := r.elected()
	leaderless := slices.DeleteFunc(m.liveFollowers(r), func(h hearing) bool { return h.Leader != 0 })
	if r.leaderID() != 0 || len(leaderless)+1 < store.Majority(len(voters(r.seats()))) {
		return
	}
	select {
	case <-ctx.Done():
	case <-elected:
	case <-m.peers.returned:
	case <-time.After(raftsTurn * m.pace().timeout()):
	}
}

// forgetLost drops the reports that would be stale by the time that they were read.
func (m *supervisor) forgetLost() {
	for len(m.lost) > 0 {
		<-m.lost
	}
}

// candidates returns the voters in the order of their turns. One that has long been silent gets none.
func (m *supervisor) candidates(r server, lost raftID) []seat {
	return slices.DeleteFunc(voters(r.seats()), func(s seat) bool {
		_, alive := m.peers.heardWithin(s, recently)
		return s.ID == lost || !alive && s.ID != r.id()
	})
}

// replaceLeader makes this member forget the leader, so that it may vote at once, and campaign in its turn.
// A campaign starts with a pre-vote, so one that cannot win (its log is behind, or the others still hear
// the leader) changes no term and disturbs nothing.
func replaceLeader(ctx context.Context, r server, candidates []seat, rest pace, returned <-chan struct{}) (exhausted bool) {
	elected := r.elected()
	r.forgetLeader(ctx)
	if len(returned) > 0 { // That member is among the candidates already.
		<-returned
	}
	rank := time.Duration(slices.IndexFunc(candidates, func(s seat) bool { return s.ID == r.id() }))
	// Each round's turns are longer, so that even a slow election is at last left to finish.
	apart := r.campaignPace(rest)
	turn := apart.turn()
	round := func() time.Duration { // Another campaign would undo the member's own.
		return max(time.Duration(len(candidates))*turn+rank*turn/2, apart.election())
	}
	// The longer a turn, the more it is worth to the first that the others have forgotten the leader.
	for wait, last := firstTurn+min(apart.sync, leaderSilence)+rank*turn, lastRound+max(round(), rest.election()); wait < last; wait, turn = round(), turn*3/2 {
		var hope <-chan struct{}
		if wait > leaderSilence {
			hope = returned
		}
		select {
		case <-ctx.Done():
			return false
		case <-elected:
			return false
		case <-hope:
			return false // To start again with short turns, now that there may be a majority.
		case <-time.After(wait):
			r.campaign(ctx)
		}
	}
	return true
}
