package ledger

import (
	"bytes"
	"errors"
	"slices"
	"sync"

	"stayline/internal/base/ident"
	"stayline/internal/base/level"
	"stayline/internal/store"
	"stayline/internal/store/replica"
)

// format begins each batch and snapshot.
const format = 1

// The errors of a whole batch, besides store.ErrFenced.
var (
	ErrNotOpen    = errors.New("the ledger is not open yet")
	ErrUnreadable = errors.New("the ledger cannot read the request")
)

// outcome is the first byte of a result. The answers follow if it is served.
type outcome = byte

const (
	served outcome = iota
	fenced
	notOpen
	unreadable
	forgotten // A late copy of a batch whose sender has had the result.
	tooNew    // The level that it needs follows.
)

func errorOf(result []byte) error {
	switch {
	case len(result) == 2 && result[0] == tooNew:
		return level.Refusal{What: "this request", Needs: level.Level(result[1])}
	case len(result) == 0 || result[0] >= unreadable:
		return ErrUnreadable
	case result[0] == fenced:
		return store.ErrFenced
	case result[0] == notOpen:
		return ErrNotOpen
	}
	return nil
}

// header begins a batch of commands. One without a writer has only commands that may be applied twice.
type header struct {
	writer ident.Incarnation
	// run is random. It tells apart two incarnations with one number, which a root store that has gone back can make.
	run    uint64
	urgent bool
	// number counts the writer's equally urgent batches from 1. It has had the results up to answered.
	number, answered uint64
	uptime           uint64 // The session's, in seconds.
}

func (h *header) code(c *coder) {
	version := uint8(format)
	if number(c, &version); version != format {
		c.fail()
	}
	number(c, &h.writer)
	number(c, &h.run)
	c.flag(&h.urgent)
	number(c, &h.number)
	number(c, &h.answered)
	number(c, &h.uptime)
}

// Apply implements replica.Machine.
func (s *State) Apply(_ replica.Index, batch []byte) []byte {
	c := reader(batch)
	var h header
	if h.code(c); c.failed {
		return nil
	}
	requests, err := readRequests(c, commands)
	if err != nil {
		return nil
	}
	if h.writer == 0 {
		return s.serve(requests, 0)
	}
	if !s.open {
		return []byte{notOpen}
	}
	w := s.writer(h.writer)
	if w.run == 0 {
		w.run = h.run
	}
	counter := w.counter(h.urgent)
	// The log keeps a writer's batches in order, so a gap means that confirmed ones have been lost.
	if w.run != h.run || h.number > counter.applied+1 {
		w.fence()
	}
	switch {
	case w.fenced:
		return []byte{fenced}
	case h.number <= counter.applied:
		return counter.result(h.number)
	}
	s.tick(w, h.uptime)
	result := s.serve(requests, h.writer)
	counter.add(result, h.answered)
	return result
}

// Vet implements replica.Machine. A refused batch leaves a gap among its writer's, so the next one fences that server.
func (*State) Vet(batch []byte) (needs level.Level, refusal []byte) {
	c := reader(batch)
	c.glancing = true
	new(header).code(c)
	requests, err := readRequests(c, commands)
	if err != nil {
		return needs, []byte{unreadable}
	}
	for _, r := range requests {
		needs = max(needs, r.since)
		if raise, is := r.value.(*Raise); is {
			needs = max(needs, raise.To)
		}
	}
	return needs, nil
}

// Commands returns pointers to the commands of a batch.
func Commands(batch []byte) []any {
	c := reader(batch)
	new(header).code(c)
	return valuesOf(c, commands)
}

// Queries returns pointers to the queries of a batch.
func Queries(batch []byte) []any { return valuesOf(reader(batch), queries) }

func valuesOf(c *coder, kinds []kind) (all []any) {
	requests, _ := readRequests(c, kinds) // A batch that is unreadable has no effect.
	for _, r := range requests {
		all = append(all, r.value)
	}
	return all
}

// Read implements replica.Machine.
func (s *State) Read(batch []byte) []byte {
	requests, err := readRequests(reader(batch), queries)
	if err != nil {
		return []byte{unreadable}
	}
	return s.serve(requests, 0)
}

// serve runs all of a batch's requests, or none.
func (s *State) serve(requests []request, by ident.Incarnation) []byte {
	if !s.open && slices.ContainsFunc(requests, func(r request) bool { return !r.early }) {
		return []byte{notOpen}
	}
	for _, r := range requests {
		if r.since > s.level {
			return []byte{tooNew, byte(r.since)}
		}
	}
	out := answerRooms.Get().(*coder)
	defer answerRooms.Put(out)
	out.data = append(out.data[:0], served)
	for _, r := range requests {
		r.run(s, by, r.value).code(out)
	}
	return bytes.Clone(out.data)
}

// answerRooms spare a takeover's lists and claims the memory of growing, which is four times their size.
var answerRooms = sync.Pool{New: func() any { return new(coder) }}
