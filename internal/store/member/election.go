package member

import (
	"cmp"
	"context"
	"slices"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	"stayline/internal/store"
)

const (
	// leaderSilence is how long a follower bears with a leader whose lease nobody reports, beyond the way there and back.
	leaderSilence = 140 * time.Millisecond
	// While a server's lease lapses, the leader may have been lost with it, and is given only this share of a heartbeat more.
	spareBeat = 0.6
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
		lapsedAt       time.Time // Of any server's lease.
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
			lapsedAt = time.Now()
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
		// Greetings and each log have their own connections, and one lost packet stalls only one of them.
		quiet := min(time.Since(heard.at), time.Since(r.ledAt()), time.Since(since))
		if time.Since(lapsedAt) < silence {
			quiet = min(quiet, time.Since(m.ledBy(leader.Member)))
		}
		lapsed := known && time.Since(lapsedAt) < silence && quiet.Seconds() > (1+spareBeat)*heartbeat.Seconds()*float64(m.pace().stretch())
		if known && alive && heard.Leader == leader.ID && heard.Stall <= 2*patience && reported == "" && !lapsed {
			continue
		}
		rest := m.paceWithout(r.seats(), leader.ID)
		// A leader whose disk hangs still answers, but it commits nothing, and could not even hand over.
		stalled := heard.Stall > 2*patience && heard.Stall > slowRatio*max(rest.sync, m.health.stall())
		silent := (!alive && time.Since(r.ledAt()) > silence || stalled) && time.Since(since) > silence
		// Raft tells followers nothing when their leader steps down, and they would refuse to vote for a second.
		// A report from before its election says the same, and a busy member may be slow to give a newer one.
		vacant := alive && heard.Leader != leader.ID && heard.at.After(since) || !known && r.followed()
		if lost := silent || lapsed || vacant && time.Since(since) > greetLeaderEvery+rest.election() || known && reported == leader.Member.Name; !lost || leads(r) || !votes(r) {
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
		since, checked, lapsedAt = time.Now(), time.Now(), time.Time{}
	}
}

// ledBy returns when either log last heard a member as its leader.
func (s *site) ledBy(member cluster.Member) (last time.Time) {
	for _, log := range s.logs {
		if r := log.running(); r != nil {
			if leader, _ := leaderOf(r); leader.Member == member && r.ledAt().After(last) {
				last = r.ledAt()
			}
		}
	}
	return last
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

// candidates returns the voters in the order of their turns: those with a quick disk first, and then by their place. It is
// the same for both logs, so one member wins both. One that has long been silent gets no turn.
func (m *supervisor) candidates(r server, lost raftID) (order []raftID) {
	own := m.health.report(m.self)
	own.ID, own.Rank = r.id(), int(m.rank.Load())
	all := []report{own}
	for _, heard := range m.liveFollowers(r) {
		if heard.ID != lost {
			all = append(all, heard.report)
		}
	}
	slow := func(r report) time.Duration { return min(r.syncTime()/leaderSilence, 1) }
	slices.SortFunc(all, func(a, b report) int {
		return cmp.Or(cmp.Compare(slow(a), slow(b)), cmp.Compare(a.Rank, b.Rank), byName(a.Member, b.Member))
	})
	for _, r := range all {
		order = append(order, r.ID)
	}
	return order
}

// replaceLeader makes this member forget the leader, so that it may vote at once, and campaign in its turn.
// A campaign starts with a pre-vote, so one that cannot win (its log is behind, or the others still hear
// the leader) changes no term and disturbs nothing.
func replaceLeader(ctx context.Context, r server, order []raftID, rest pace, returned <-chan struct{}) (exhausted bool) {
	elected := r.elected()
	r.forgetLeader(ctx)
	if len(returned) > 0 { // That member is among the candidates already.
		<-returned
	}
	members, rank := time.Duration(len(order)), time.Duration(slices.Index(order, r.id()))
	// Pre-votes wait for no disk, and a member holds its campaigns while votes do. The first turns allow for no distance
	// either, since the later members give way. The one that they give way to may be unable to win, so later turns do not.
	// Each round's turns are longer, so that even a slow election is at last left to finish.
	apart := pace{trip: rest.trip}
	turn := apart.turn()
	round := func() time.Duration { return max(members*turn, apart.election()) + rank*turn }
	for wait, last := firstTurn+rank*leastTurn, lastRound+max(round(), rest.election()); wait < last; wait, turn, order = round(), turn*3/2, nil {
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
			r.campaign(ctx, order...)
		}
	}
	return true
}
