package ledger

import (
	"slices"
	"sort"

	"stayline/internal/base/ident"
)

const (
	// maxPendingBytes is some three million records. Past it no call is admitted.
	// Servers stop ordinary calls sooner: see Reserve.
	maxPendingBytes = 2 << 30
	// maxAddedBytes is how much may be pending before AddRecords is refused.
	maxAddedBytes = 32 << 20
)

// Record is a call record that waits for the archives. The ledger does not read its body.
type Record struct {
	Serial ident.Serial
	Body   []byte
}

func (r *Record) code(c *coder) {
	number(c, &r.Serial)
	blob(c, &r.Body)
}

// pending has the records that are not yet durable on a majority of members' disks.
type pending struct {
	records []Record // In order. Never changed in place, so a snapshot or an archive can share it.
	bytes   int
	trimmed ident.Serial // The newest of any record that has left.
}

func (p *pending) add(r Record) { p.records, p.bytes = append(p.records, r), p.bytes+len(r.Body) }

func (p *pending) firstAfter(serial ident.Serial) int {
	return sort.Search(len(p.records), func(i int) bool { return p.records[i].Serial > serial })
}

// Pending returns the records after a serial that have not been trimmed. They must not be changed.
func (s *State) Pending(after ident.Serial) []Record {
	return slices.Clip(s.records.records[s.records.firstAfter(after):])
}

// AddRecords stores records that no call here has made, as from a backup. The archives skip those that they have.
type AddRecords struct{ Bodies [][]byte }

func (a *AddRecords) code(c *coder) { list(c, &a.Bodies, blob) }

// Added answers AddRecords. It is not OK while the archives have too much to do.
type Added struct{ OK bool }

func (a *Added) code(c *coder) { c.flag(&a.OK) }

func (a *AddRecords) apply(s *State, _ ident.Incarnation) Added {
	if s.records.bytes > maxAddedBytes {
		return Added{}
	}
	for _, body := range a.Bodies {
		s.records.add(Record{s.next(), body})
	}
	return Added{OK: true}
}

// Trim removes the records up to a serial, if Fork is still the present one.
type Trim struct {
	Fork string
	UpTo ident.Serial
}

func (t *Trim) code(c *coder) {
	text(c, &t.Fork)
	number(c, &t.UpTo)
}

func (t *Trim) apply(s *State, _ ident.Incarnation) Done {
	p := &s.records
	gone := p.records[:p.firstAfter(t.UpTo)]
	if len(gone) == 0 || t.Fork != s.status().Fork() {
		return Done{}
	}
	for _, r := range gone {
		p.bytes -= len(r.Body)
	}
	if p.trimmed, p.records = gone[len(gone)-1].Serial, p.records[len(gone):]; len(p.records) <= len(gone) {
		p.records = slices.Clone(p.records) // Lets go of the bodies.
	}
	return Done{}
}

// GiveUp says that the trimmed records after Fork.Shared are on no member's disk. A former member may hold them, so the
// history forks there. It applies only if After is still the present fork and nothing more has been trimmed.
type GiveUp struct {
	After   string
	Trimmed ident.Serial
	Fork    Fork
}

func (g *GiveUp) code(c *coder) {
	text(c, &g.After)
	number(c, &g.Trimmed)
	g.Fork.code(c)
}

func (g *GiveUp) apply(s *State, _ ident.Incarnation) Done {
	if g.After == s.status().Fork() && g.Trimmed == s.records.trimmed {
		s.forks, s.records.trimmed = append(s.forks, g.Fork), g.Fork.Shared
	}
	return Done{}
}

// GetStatus asks how far the ledger has come. It is answered before Open too.
type GetStatus struct{}

func (*GetStatus) code(*coder) {}

// Status answers GetStatus.
type Status struct {
	Open   bool
	Serial ident.Serial
	Forks  []Fork // Oldest first.
	// Trimmed is the newest serial of any record that has left the ledger, and Pending counts those that have not.
	Trimmed ident.Serial
	Pending int
}

func (st *Status) code(c *coder) {
	c.flag(&st.Open)
	number(c, &st.Serial)
	structs(c, &st.Forks)
	number(c, &st.Trimmed)
	number(c, &st.Pending)
}

// Fork names the present history.
func (st Status) Fork() string {
	if len(st.Forks) == 0 {
		return ""
	}
	return st.Forks[len(st.Forks)-1].Name
}

func (*GetStatus) answer(s *State) Status { return s.status() }

func (s *State) status() Status {
	return Status{s.open, s.serial, slices.Clip(s.forks), s.records.trimmed, len(s.records.records)}
}
