package ledger

import (
	"slices"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/store"
)

// writer is what the ledger knows of one incarnation. It is kept for good, so that a fence is too.
type writer struct {
	id              ident.Incarnation
	run             uint64
	fenced          bool
	usual, urgent   counter
	uptime, seconds uint64 // Its session's and the ledger's, when the first last changed.
	lastAlive       time.Time
	// lastChange is the last change to any of its calls. It stays as it was at the fence.
	lastChange ident.Serial
}

func (w *writer) code(c *coder) {
	number(c, &w.id)
	number(c, &w.run)
	c.flag(&w.fenced)
	w.usual.code(c)
	w.urgent.code(c)
	number(c, &w.uptime)
	number(c, &w.seconds)
	c.instant(&w.lastAlive)
	number(c, &w.lastChange)
}

func (s *State) writer(id ident.Incarnation) *writer {
	w := s.writers[id]
	if w == nil {
		w = &writer{id: id}
		s.writers[id] = w
	}
	return w
}

func (w *writer) fence() { w.fenced, w.usual.results, w.urgent.results = true, nil, nil }

func (w *writer) counter(urgent bool) *counter {
	if urgent {
		return &w.urgent
	}
	return &w.usual
}

// tick moves the ledger's time on once a writer has spent a second at the present one.
func (s *State) tick(w *writer, uptime uint64) {
	if uptime > w.uptime {
		w.uptime, w.seconds = uptime, max(w.seconds+1, s.seconds)
		s.seconds = w.seconds
		s.ended.expire(s.seconds)
	}
}

// counter lets each batch apply once, however many copies come and however late.
type counter struct {
	applied uint64
	results [][]byte // Of the last batches, for which the writer may still wait. The list is replaced, never changed.
}

func (n *counter) code(c *coder) {
	number(c, &n.applied)
	list(c, &n.results, blob)
}

func (n *counter) add(result []byte, answered uint64) {
	awaited := min(uint64(len(n.results)), n.applied-min(answered, n.applied))
	n.results = append(slices.Clip(n.results[uint64(len(n.results))-awaited:]), result)
	n.applied++
}

func (n *counter) result(batch uint64) []byte {
	if age := n.applied - batch; age < uint64(len(n.results)) {
		return n.results[uint64(len(n.results))-1-age]
	}
	return []byte{forgotten}
}

// Fence makes the ledger refuse a server's commands for good, and lets others claim its calls.
type Fence struct{ Server ident.Incarnation }

func (f *Fence) code(c *coder) { number(c, &f.Server) }

// Fenced answers a Fence.
type Fenced struct {
	// LastChange is as in Share. A list that has the same shows the server's calls as they were at the fence, or later.
	LastChange ident.Serial
	LastAlive  time.Time
}

func (f *Fenced) code(c *coder) {
	number(c, &f.LastChange)
	c.instant(&f.LastAlive)
}

func (f *Fence) apply(s *State, _ ident.Incarnation) Fenced {
	w := s.writer(f.Server)
	w.fence()
	return Fenced{w.lastChange, w.lastAlive}
}

// Alive is a server's heartbeat.
type Alive struct {
	// At is when the server was last known to work, which bounds the end of calls that nobody saw end.
	At   time.Time
	Seen store.Revision // The newest of the root store that it knows.
}

func (a *Alive) code(c *coder) {
	c.instant(&a.At)
	number(c, &a.Seen)
}

func (a *Alive) apply(s *State, by ident.Incarnation) Done {
	s.writer(by).lastAlive, s.seen = a.At, max(s.seen, a.Seen)
	return Done{}
}
