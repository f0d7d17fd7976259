package ledger

import (
	"sort"

	"stayline/internal/base/ident"
	"stayline/internal/store"
)

// keptChanges bounds the history. It is some seconds of it at the highest rate, and more than a rack's calls.
const keptChanges = 1 << 17

// Change is a call's admission, claim or end.
type Change struct {
	Call ident.CallID
	Head Head
	// Seen is a revision of the root store that came before it. It never falls, except at a fork.
	Seen store.Revision
}

func (change *Change) code(c *coder) {
	text(c, &change.Call)
	change.Head.code(c)
	number(c, &change.Seen)
}

// history has the last changes of ownership, which are numbered in sequence from 1.
type history struct {
	dropped     uint64
	droppedSeen store.Revision // Of the last that was dropped.
	changes     []Change       // Never changed in place, so a snapshot can share it.
}

func (h *history) code(c *coder) {
	number(c, &h.dropped)
	number(c, &h.droppedSeen)
	structs(c, &h.changes)
}

func (h *history) add(change Change) {
	if h.changes = append(h.changes, change); len(h.changes) > keptChanges {
		h.dropped, h.droppedSeen, h.changes = h.dropped+1, h.changes[0].Seen, h.changes[1:]
	}
}

func (h *history) last() uint64 { return h.dropped + uint64(len(h.changes)) }

// ListChanges asks for the changes of ownership from a sequence number on or, if that is 0, from a revision of the root.
type ListChanges struct {
	Sequence uint64
	Seen     store.Revision
	Limit    int
}

func (q *ListChanges) code(c *coder) {
	number(c, &q.Sequence)
	number(c, &q.Seen)
	number(c, &q.Limit)
}

// Changes answers ListChanges.
type Changes struct {
	First   uint64 // The sequence number of the first of them, or of the next if there is none.
	Changes []Change
	Lost    bool // Some that were asked for are no longer kept.
}

func (changes *Changes) code(c *coder) {
	number(c, &changes.First)
	structs(c, &changes.Changes)
	c.flag(&changes.Lost)
}

func (q *ListChanges) answer(s *State) Changes {
	h, first := &s.history, q.Sequence
	if first == 0 && (h.dropped == 0 || h.droppedSeen < q.Seen) {
		first = h.dropped + 1 + uint64(sort.Search(len(h.changes), func(i int) bool { return h.changes[i].Seen >= q.Seen }))
	}
	if first <= h.dropped || first > h.last()+1 {
		return Changes{Lost: true}
	}
	changes := h.changes[first-h.dropped-1:]
	return Changes{First: first, Changes: changes[:min(len(changes), max(0, q.Limit))]}
}
