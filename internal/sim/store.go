package sim

import (
	"fmt"
	"slices"
	"time"

	"stayline/internal/cluster"
	"stayline/internal/ledger"
	files "stayline/internal/sounds"
	"stayline/internal/store"
	"stayline/internal/store/memory"
)

const (
	storeRetry = 50 * time.Millisecond
	// lateCommit is the longest that a request or its answer is on the way. It is several leases.
	lateCommit = 600 * time.Millisecond
)

// replicas is the two logs as their clients see them: one state each, which serves while a majority of members can talk
// and no election is under way.
type replicas struct {
	world   *world
	core    memory.Core
	view    *cluster.View // Always current.
	leader  *node
	stalled time.Duration // Until when an election lasts.
	mirrors []*mirror

	urgentStalled time.Duration // Until when a story keeps the root's urgent writes waiting.
	ledger        *ledger.State
	ledgerStalled time.Duration // Until when it waits, besides.
	// savesStalled holds up only the writes to the ledger that are not urgent.
	savesStalled time.Duration
	// readsStalled holds up only its reads.
	readsStalled time.Duration
	// saveTime is how long slow disks make each of those take. They overlap, so it must never be lowered.
	saveTime time.Duration
	// nearby has the last answer to each query of ReadNearby. A story that sets nearbyLags gets no newer one.
	nearby     map[string][]byte
	nearbyLags bool
	// drafts says when each may be delivered. It is nil while no mailbox needs tending.
	drafts map[files.ID]time.Duration
	// spoil, if a story sets it, decides whether a batch arrives whole, and what its result is.
	spoil func(commands []any, apply func(whole bool) []byte) []byte
}

func (r *replicas) hasMajority() bool {
	sound := 0
	for _, member := range r.view.Members.List {
		if r.world.nodeAt(member.Endpoint.Addr()).sound() {
			sound++
		}
	}
	return 2*sound > len(r.view.Members.List)
}

func (r *replicas) serves(client *node) bool {
	w := r.world
	if !r.hasMajority() {
		return false
	}
	for r.leader == nil || !r.leader.sound() {
		r.leader = w.nodeAt(r.view.Members.List[w.rand.IntN(len(r.view.Members.List))].Endpoint.Addr())
		r.elect()
	}
	return w.now >= r.stalled && !client.cut()
}

func (r *replicas) elect() {
	r.stalled = max(r.stalled, r.world.now+r.world.between(20*time.Millisecond, 300*time.Millisecond))
	if r.world.mishap(0.5) {
		r.ledgerStalled = r.stalled + r.world.between(0, 300*time.Millisecond)
	}
	r.world.elections = append(r.world.elections, span{r.world.now, max(r.stalled, r.ledgerStalled)})
}

// when calls f once the store serves the client. A client that has died meanwhile has stopped retrying.
func (r *replicas) when(client *node, caller *thread, f func()) {
	if r.serves(client) {
		f()
		return
	}
	caller.later(storeRetry, func() { r.when(client, caller, f) })
}

// apply commits a write that no incarnation's fence applies to.
func (r *replicas) apply(txn store.Txn) {
	r.core.Apply(txn)
	r.spread()
}

func (r *replicas) spread() {
	changes := r.core.Changes(cluster.Prefix, r.view.Rev)
	if len(changes) == 0 {
		return
	}
	r.view = r.advance(r.view)
	r.mirrors = slices.DeleteFunc(r.mirrors, func(m *mirror) bool { return m.thread.ended })
	for _, m := range r.mirrors {
		m.refresh()
	}
}

func (r *replicas) advance(view *cluster.View) *cluster.View {
	next, err := view.With(r.core.Rev(), r.core.Changes(cluster.Prefix, view.Rev))
	if err != nil {
		panic(err)
	}
	return next
}

// mirror delivers views in order, late, and with some left out.
type mirror struct {
	*replicas
	node    *node
	thread  *thread
	apply   func(*cluster.View)
	fetched store.Revision
	busy    bool
}

func (r *replicas) mirror(client *node, on *thread, apply func(*cluster.View)) {
	m := &mirror{replicas: r, node: client, thread: on, apply: apply}
	r.mirrors = append(r.mirrors, m)
	m.refresh()
}

func (m *mirror) refresh() {
	if m.busy || m.fetched == m.view.Rev {
		return
	}
	m.busy = true
	m.when(m.node, m.thread, func() {
		view := m.view
		m.thread.later(m.node.way(m.leader)+m.world.delay(m.world.plan.Lease), func() {
			m.fetched, m.busy = view.Rev, false
			m.apply(view)
			m.refresh()
		})
	})
}

// session is a store.Session. Urgent writes, other writes and reads overtake one another freely.
type session struct {
	*incarnation
	lanes [3]lane
}

// lane keeps requests in order.
type lane struct {
	waiting []request
	busy    bool
	stalled *time.Duration // If set, until when it waits even while the root store serves.
}

// request is run at the members, and returns what hands its answer to the sender.
type request func() (answer func())

func (s *session) Submit(txn store.Txn, done func(store.Result)) {
	l := &s.lanes[0]
	if len(txn.Then) == 0 {
		l = &s.lanes[1]
	} else if txn.Urgent {
		l = &s.lanes[2]
		l.stalled = &s.world.store.urgentStalled
	}
	s.act(false, func() {
		s.enqueue(l, func() func() {
			result := s.commit(txn)
			return func() { done(result) }
		})
	})
}

func (in *incarnation) enqueue(l *lane, r request) {
	l.waiting = append(l.waiting, r)
	in.flush(l)
}

// flush sends a batch, which commits even if its sender has died or frozen since.
func (in *incarnation) flush(l *lane) {
	if l.busy || len(l.waiting) == 0 {
		return
	}
	w, batch := in.world, l.waiting
	l.waiting, l.busy = nil, true
	var serve func()
	serve = func() {
		if in.node.noStore || l.stalled != nil && w.now < *l.stalled {
			in.loop.later(storeRetry, func() { w.store.when(in.node, in.loop, serve) })
			return
		}
		answers := make([]func(), len(batch))
		for i, r := range batch {
			answers[i] = r()
		}
		w.store.spread()
		in.loop.later(in.node.way(w.store.leader)+w.delay(lateCommit), func() {
			for _, answer := range answers {
				answer()
			}
			l.busy = false
			in.flush(l)
		})
	}
	w.after(in.node.way(w.store.leader)+w.plan.SiteRTT+w.delay(lateCommit), func() { w.store.when(in.node, in.loop, serve) })
}

func (s *session) commit(txn store.Txn) store.Result {
	w := s.world
	result := w.store.core.ApplyAs(s.self.Incarnation, txn)
	if len(txn.Then) > 0 {
		fmt.Fprint(w.digest, w.now, txn.Then[0].Key)
		w.note("%s writes %s and %d more: ok=%v %v", s.incarnation, txn.Then[0].Key, len(txn.Then)-1, result.OK, result.Err)
		if result.OK && !w.store.advance(w.store.view).Live(s.self.Incarnation) {
			w.fail("the store took a write from %v, which is fenced", s.incarnation)
		}
	}
	return result
}
