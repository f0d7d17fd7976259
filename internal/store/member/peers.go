package member

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	"stayline/internal/store"
)

const (
	// Followers greet the leader often, which is how they notice its silence, and each other seldom.
	// The greetings are most of an idle member's work, so they slow down once a leader has lasted.
	greetLeaderEvery = 20 * time.Millisecond
	greetSteadyEvery = 2 * greetLeaderEvery
	steadyAfter      = time.Second
	greetEvery       = 200 * time.Millisecond
	greetPatience    = 2 * time.Second
	tripSamples      = 5
	// maxRemoved bounds the removals in a report, beyond those of disks that another member still has or seats.
	maxRemoved = 256
)

// report is what members tell each other, in both directions of an exchange.
type report struct {
	Member  cluster.Member `cbor:"1,keyasint"`
	ID      raftID         `cbor:"2,keyasint,omitempty"` // 0 without a usable disk.
	Running bool           `cbor:"3,keyasint,omitempty"`
	Leader  raftID         `cbor:"4,keyasint,omitempty"`
	// Last is the end of a stopped member's log, or the last entry that a running one has applied.
	Last  position `cbor:"5,keyasint"`
	Seats []seat   `cbor:"6,keyasint,omitempty"`
	// Witnessed is the furthest index that the answering member ever heard the asking one's ID report.
	Witnessed uint64        `cbor:"7,keyasint,omitempty"`
	Sync      time.Duration `cbor:"8,keyasint,omitempty"`
	// Damaged says that the member had data, which it cannot use.
	Damaged bool `cbor:"9,keyasint,omitempty"`
	// Founding is the token with which a running member founded the cluster.
	Founding string        `cbor:"10,keyasint,omitempty"`
	Stall    time.Duration `cbor:"11,keyasint,omitempty"`
	// Deserted marks a leader that hears no majority. Raft takes a second or two to notice.
	Deserted bool `cbor:"12,keyasint,omitempty"`
	// Removed and Seats are as of the index Committed.
	Removed   []raftID `cbor:"13,keyasint,omitempty"`
	Committed uint64   `cbor:"14,keyasint,omitempty"`
	// Unable marks a stopped member that cannot start, whatever its log holds.
	Unable bool `cbor:"15,keyasint,omitempty"`
	// Unbroken says that this process has voted under a leader, and has since stopped the log only in good order.
	Unbroken bool `cbor:"16,keyasint,omitempty"`
	// LastSync is how long the last synced write took. Sync is the quickest of the last few, and Stall the one under way.
	LastSync time.Duration `cbor:"210,keyasint,omitempty" level:"1"`
	// History is nil from a release without headers.
	History *history `cbor:"211,keyasint,omitempty" level:"1"`
	// Rank is what SetLeaderRank was last given.
	Rank int `cbor:"180,keyasint,omitempty" level:"1"`
}

// peers is what this process has heard from other members.
type peers struct {
	returned chan struct{} // A member that was stopped or silent runs.

	mu        sync.Mutex
	latest    map[ident.Endpoint]hearing
	trips     map[ident.Endpoint][]time.Duration // Of the last few greetings.
	witnessed map[raftID]uint64
	mentioned map[raftID]bool // Every disk that a report has named.
}

func newPeers() *peers {
	return &peers{
		returned: make(chan struct{}, 1), latest: map[ident.Endpoint]hearing{}, trips: map[ident.Endpoint][]time.Duration{},
		witnessed: map[raftID]uint64{}, mentioned: map[raftID]bool{},
	}
}

type hearing struct {
	report
	at       time.Time
	ownIndex uint64 // What this member had applied then.
}

// mention adds the disks that a report names to those known, and returns them all.
func (p *peers) mention(r report) []raftID {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, id := range r.disks() {
		p.mentioned[id] = true
	}
	return slices.Sorted(maps.Keys(p.mentioned))
}

func (p *peers) note(heard, own report) (witnessed uint64) {
	p.mention(heard)
	p.mu.Lock()
	defer p.mu.Unlock()
	if before := p.latest[heard.Member.Endpoint]; heard.Running && (!before.Running || time.Since(before.at) > recently) {
		select {
		case p.returned <- struct{}{}:
		default:
		}
	}
	p.latest[heard.Member.Endpoint] = hearing{heard, time.Now(), own.Last.Index}
	if heard.Running {
		p.witnessed[heard.ID] = max(p.witnessed[heard.ID], heard.Last.Index)
	}
	return p.witnessed[heard.ID]
}

func (p *peers) noteTrip(to cluster.Member, took time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	trips := p.trips[to.Endpoint]
	p.trips[to.Endpoint] = append(slices.Delete(trips, 0, max(len(trips)+1-tripSamples, 0)), took)
}

// trip returns the round trip to a member, free of handshakes and stalls, or 0 if it has never answered.
func (p *peers) trip(to cluster.Member) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if trips := p.trips[to.Endpoint]; len(trips) > 0 {
		return slices.Min(trips)
	}
	return 0
}

// worthTelling shortens a long list of removals. Members keep the same ones, so that their histories still show as related.
func (p *peers) worthTelling(removed []raftID) []raftID {
	if len(removed) <= maxRemoved {
		return removed
	}
	removed = slices.Sorted(slices.Values(removed))
	kept := slices.Clone(removed[:maxRemoved])
	for _, heard := range p.reports() {
		for _, id := range (report{ID: heard.ID, Seats: heard.Seats}).disks() {
			if at, found := slices.BinarySearch(removed, id); found && at >= maxRemoved {
				kept = append(kept, id)
			}
		}
	}
	return kept
}

// heardWithin returns the latest report of a seat's member, if it is recent and the member runs.
func (p *peers) heardWithin(s seat, age time.Duration) (hearing, bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	heard := p.latest[s.Member.Endpoint]
	return heard, heard.Running && heard.ID == s.ID && time.Since(heard.at) < age
}

func (p *peers) all() []hearing {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.Collect(maps.Values(p.latest))
}

// reports returns the latest of every member that was ever heard.
func (p *peers) reports() (reports []report) {
	for _, heard := range p.all() {
		reports = append(reports, heard.report)
	}
	return reports
}

// report describes this member. It fails while the member is between running and having read its disk.
func (m *supervisor) report() (report, error) {
	own := m.health.report(m.self)
	own.Unbroken = m.unbroken.Load()
	if r := m.running(); r != nil {
		own.ID, own.Running, own.History = r.id(), true, m.runsIn.Load()
		own.Rank = int(m.rank.Load())
		// A learner names its last leader for ever.
		leader, _ := leaderOf(r)
		if _, heard := m.peers.heardWithin(leader, recently); heard || leads(r) {
			own.Leader = leader.ID
		}
		own.Last, own.Seats = r.position(), r.seats()
		own.Committed = own.Last.Index
		r.describe(&own)
		// While it replays its log, it goes through lists of members that are long past.
		if began := m.disk.Load(); began != nil && own.Committed < began.Committed {
			own.Seats, own.Removed, own.Committed = began.Seats, began.Removed, began.Committed
			own.Last.Term = max(own.Last.Term, began.Last.Term)
		}
		own.Removed = m.peers.worthTelling(own.Removed)
		own.Deserted = leads(r) && len(m.liveFollowers(r))+1 < store.Majority(len(voters(own.Seats)))
		return own, nil
	}
	found := m.disk.Load()
	if found == nil {
		return own, errors.New("the member is reading its disk")
	}
	if own.Damaged, own.Unable = found.Problem != nil, m.unable.Load(); !own.Damaged {
		own.ID, own.Last, own.Seats, own.Removed, own.Committed = found.ID, found.Last, found.Seats, m.peers.worthTelling(found.Removed), found.Committed
		own.History = new(found.history())
	}
	return own, nil
}

func (m *supervisor) answer(_ context.Context, asker report) (report, error) {
	m.peers.mention(asker)
	own, err := m.report()
	own.Witnessed = m.peers.note(asker, own)
	return own, err
}

// greet exchanges reports with several members, and passes on each answer as it comes.
func (m *supervisor) greet(ctx context.Context, each func(report), members ...cluster.Member) {
	own, err := m.report()
	if err != nil {
		return
	}
	for _, answer := range m.exchange.Each(ctx, m.client.Probe(), members, greetPatience, own) {
		m.peers.note(answer, own)
		each(answer)
	}
}

// liveFollowers returns the reports of the other voters that run: the silent last, else the quickest disk first.
func (m *supervisor) liveFollowers(r server) []hearing {
	var live []hearing
	for _, s := range voters(r.seats()) {
		if heard, alive := m.peers.heardWithin(s, recently); alive && s.ID != r.id() {
			live = append(live, heard)
		}
	}
	slices.SortFunc(live, func(a, b hearing) int {
		return cmp.Or(cmp.Compare(time.Since(a.at)/leaderSilence, time.Since(b.at)/leaderSilence),
			cmp.Compare(max(a.Sync, slowSync), max(b.Sync, slowSync)), cmp.Compare(a.Rank, b.Rank), cmp.Compare(a.Sync, b.Sync))
	})
	return live
}
