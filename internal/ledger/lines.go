package ledger

import (
	"bytes"
	"net/url"
	"slices"
	"sort"
	"strings"

	"stayline/internal/base/level"
	"stayline/internal/ledger/notes"
)

// The queries about queues. The cost of none grows with the length of a line, but for the depth of the notes' tree and
// the call-backs that are put off.

// PhonePath returns the Path of an extension.
func PhonePath(tenant, extension string) string {
	return url.PathEscape(tenant) + "/" + url.PathEscape(extension)
}

// rank counts the notes before a key.
func (s *State) rank(key string) int {
	return sort.Search(s.notes.Len(), func(i int) bool {
		at, _, _ := s.notes.GetAt(i)
		return at >= key
	})
}

func (s *State) count(span notes.Span) int { return s.rank(span.To) - s.rank(span.From) }

// first returns the first key of a span, or "".
func (s *State) first(span notes.Span) (found string) {
	s.notes.Ascend(span.From, func(key string, _ []byte) bool {
		if key < span.To {
			found = key
		}
		return false
	})
	return found
}

// skim visits the first ticket under a prefix of names, and then the first after each prefix that visit returns.
func (s *State) skim(prefix string, visit func(t notes.Tenant, queue string) (done string)) {
	for span := notes.Under(notes.HoldKey(prefix)); ; {
		key := s.first(span)
		if key == "" {
			return
		}
		name, _ := notes.Note{Key: key}.Holder()
		tenant, queue, _ := notes.ParseTicket(name)
		span.From = notes.Under(max(key, notes.Under(notes.HoldKey(visit(tenant, queue))).To)).To
	}
}

func codeTenant(c *coder, t *notes.Tenant) {
	text(c, &t.Name)
	number(c, &t.After)
}

// ListWaiting asks for the tenants that have any ticket.
type ListWaiting struct{}

// Since implements the level's guard.
func (*ListWaiting) Since() level.Level { return level.Two }

func (*ListWaiting) code(*coder) {}

// Waiting answers ListWaiting.
type Waiting struct{ Tenants []notes.Tenant }

func (w *Waiting) code(c *coder) { list(c, &w.Tenants, codeTenant) }

func (*ListWaiting) answer(s *State) (found Waiting) {
	s.skim(notes.LinePrefix, func(t notes.Tenant, _ string) string {
		found.Tenants = append(found.Tenants, t)
		return t.Lines()
	})
	return found
}

// Survey asks which of a tenant's agents are free, and who is next in each of its lines.
type Survey struct {
	Tenant notes.Tenant
	// Phones and Numbers are the agents. A phone is free only while it is registered.
	Phones, Numbers []string
	Now             int64 // In Unix milliseconds.
	// Depth bounds the tickets of each line. A line ends sooner, with one caller more than the free agents could take or
	// have refused. Call-backs do not count towards that, since they may be the agents' own.
	Depth int
	// All lists the agents that are not free too.
	All bool
}

// Since implements the level's guard.
func (*Survey) Since() level.Level { return level.Two }

func (q *Survey) code(c *coder) {
	codeTenant(c, &q.Tenant)
	list(c, &q.Phones, text)
	list(c, &q.Numbers, text)
	number(c, &q.Now)
	number(c, &q.Depth)
	c.flag(&q.All)
}

// Surveyed answers a Survey.
type Surveyed struct {
	Agents []Agent
	Lines  []Line // Those that have any ticket.
	// Rested is when the next of the agents that only rest will be free, or 0.
	Rested int64
}

func (found *Surveyed) code(c *coder) {
	structs(c, &found.Agents)
	structs(c, &found.Lines)
	number(c, &found.Rested)
}

// Agent is what the ledger knows of one.
type Agent struct {
	Name string
	// Offered says that a call holds it, and Busy that one has a leg to it.
	Offered, Busy, Unregistered bool
	Away                        string
	Rest                        notes.Rest
}

func (a *Agent) code(c *coder) {
	text(c, &a.Name)
	c.flag(&a.Offered)
	c.flag(&a.Busy)
	c.flag(&a.Unregistered)
	text(c, &a.Away)
	number(c, &a.Rest.Since)
	number(c, &a.Rest.Until)
	text(c, &a.Rest.Missed)
}

// Line is the front of one.
type Line struct {
	Queue string
	// Next has the notes of the first tickets that are neither being offered nor put off. More says that others follow.
	Next []notes.Note
	More bool
}

func (l *Line) code(c *coder) {
	text(c, &l.Queue)
	list(c, &l.Next, codeNote)
	c.flag(&l.More)
}

func (q *Survey) answer(s *State) (found Surveyed) {
	prefix := slices.Grow([]byte(q.Tenant.Agent("")), 32)
	for i, agent := range slices.Concat(q.Phones, q.Numbers) {
		// Nearly all are busy while anybody waits, so this look-up makes no string.
		if busy := s.uses[string(append(prefix, agent...))] > 0; q.All || !busy {
			q.look(s, Agent{Name: agent, Busy: busy}, i < len(q.Phones), &found)
		}
	}
	refused := 0
	for _, a := range found.Agents {
		refused += len(a.Rest.Refused())
	}
	s.skim(q.Tenant.Lines(), func(_ notes.Tenant, queue string) string {
		found.Lines = append(found.Lines, q.front(s, queue, len(found.Agents)+refused+1))
		return q.Tenant.Line(queue)
	})
	return found
}

func (q *Survey) look(s *State, a Agent, phone bool, found *Surveyed) {
	name := q.Tenant.Agent(a.Name)
	a.Offered, a.Away, a.Rest = s.note(notes.HoldKey(name)) != nil, string(s.note(notes.AwayKey(name))), notes.ReadRest(s.note(notes.RestKey(name)))
	a.Unregistered = phone && s.phones.get(PhonePath(q.Tenant.Name, a.Name)) == nil
	switch there := !a.Offered && !a.Unregistered && a.Away == ""; {
	case q.All || there && a.Rest.Until <= q.Now:
		found.Agents = append(found.Agents, a)
	case there && (found.Rested == 0 || a.Rest.Until < found.Rested):
		found.Rested = a.Rest.Until
	}
}

func (q *Survey) front(s *State, queue string, callers int) Line {
	line, prefix := Line{Queue: queue}, notes.HoldKey(q.Tenant.Line(queue))
	putOff := func(name string) bool { return notes.ReadRest(s.note(notes.PutOffKey(name))).Until > q.Now }
	allPutOff := putOff(q.Tenant.Line(queue))
	s.notes.Ascend(prefix, func(key string, value []byte) bool {
		note, isRequest := notes.Note{Key: key, Value: value}, bytes.HasPrefix(value, []byte(notes.RequestMark))
		switch ticket, _ := note.Holder(); {
		case !strings.HasPrefix(key, prefix):
			return false
		case isRequest && (allPutOff || putOff(ticket)):
		case len(line.Next) == q.Depth, callers == 0:
			line.More = true
		case s.note(notes.HoldKey(notes.Offering(ticket))) == nil:
			if line.Next = append(line.Next, note); !isRequest {
				callers--
			}
		}
		return !line.More
	})
	return line
}

// Tally counts the notes of some spans and reads others, all at one moment.
type Tally struct {
	Spans []notes.Span
	Keys  []string
}

// Since implements the level's guard.
func (*Tally) Since() level.Level { return level.Two }

func (q *Tally) code(c *coder) {
	list(c, &q.Spans, func(c *coder, span *notes.Span) {
		text(c, &span.From)
		text(c, &span.To)
	})
	list(c, &q.Keys, text)
}

// Tallied answers a Tally.
type Tallied struct {
	Counts []int
	Firsts []string // Each span's first key, or "".
	Values [][]byte
}

func (found *Tallied) code(c *coder) {
	list(c, &found.Counts, number)
	list(c, &found.Firsts, text)
	list(c, &found.Values, blob)
}

func (q *Tally) answer(s *State) (found Tallied) {
	for _, span := range q.Spans {
		found.Counts, found.Firsts = append(found.Counts, s.count(span)), append(found.Firsts, s.first(span))
	}
	for _, key := range q.Keys {
		found.Values = append(found.Values, s.note(key))
	}
	return found
}
