// Package ledger holds what changes with every call: the calls, the ids of those that have ended, the counts behind
// limits, the bindings, the notes, and the records until they are archived.
//
// State is plain data that each member keeps in memory. It changes only by typed commands, and the same commands in the
// same order give the same State and the same answers, so the simulation runs it as it is. Package store/replica puts
// the commands in order, and a Session is a server's way to send them.
package ledger

import (
	"net/netip"

	"github.com/tidwall/btree"

	"stayline/internal/base/ident"
	"stayline/internal/base/level"
	"stayline/internal/store"
	"stayline/internal/store/replica"
)

// forkGap keeps the serials after a fork above those that the other side of it has used. A sink's place in the records is
// kept in the root store, which may have come further than the ledger.
const forkGap = 1 << 32

// State is the ledger. It implements replica.Machine, and is not safe for concurrent use.
type State struct {
	open   bool // Open has been applied.
	level  level.Level
	serial ident.Serial
	forks  []Fork
	// seen is the newest revision of the root store that any server had seen when it wrote.
	seen store.Revision
	// seconds never runs faster than real time, whatever the servers' clocks do, and stands still in an outage.
	seconds uint64

	writers   map[ident.Incarnation]*writer
	calls     table[ident.CallID, Call]
	ended     ended
	history   history
	phones    table[string, Phone]
	addresses map[netip.Addr]*address
	records   pending
	notes     *btree.Map[string, []byte]

	// The indexes follow from the rest, and are in no snapshot.
	owned      map[ident.Incarnation]map[netip.Addr]set[ident.CallID]
	unrecorded map[ident.Incarnation]int
	uses       map[string]int
	takers     map[ident.CallID]set[ident.CallID]
	paths      btree.Set[string]
	// holders spares a call that has made no transaction a search of the notes.
	holders set[ident.CallID]
}

var _ replica.Machine = (*State)(nil)

type set[K comparable] map[K]struct{}

// New returns a ledger that is empty, and refuses all but imports until Open.
func New() *State {
	return &State{
		writers: map[ident.Incarnation]*writer{}, addresses: map[netip.Addr]*address{}, notes: new(btree.Map[string, []byte]),
		owned: map[ident.Incarnation]map[netip.Addr]set[ident.CallID]{}, uses: map[string]int{}, takers: map[ident.CallID]set[ident.CallID]{},
		unrecorded: map[ident.Incarnation]int{}, holders: set[ident.CallID]{},
	}
}

// Fork is a point at which the ledger's history began anew.
type Fork struct {
	Name string
	// Shared is the last serial that it has in common with the history before.
	Shared ident.Serial
}

func (f *Fork) code(c *coder) {
	text(c, &f.Name)
	number(c, &f.Shared)
}

// Fork implements replica.Machine. It fences every writer, since each may have been told of a change that is now lost.
func (s *State) Fork(_ replica.Index, name string) {
	s.forks = append(s.forks, Fork{name, s.serial})
	s.serial += forkGap
	for _, w := range s.writers {
		w.fence()
	}
	// The root may have gone back too, and will then use its revisions again.
	s.seen = 0
	for _, a := range s.addresses {
		a.heldSince = 0
	}
}

func (s *State) next() ident.Serial {
	s.serial++
	return s.serial
}
