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
	// Neither list has a pointer for the collector to follow. Neither is changed in place, so a snapshot can share them.
	changes    []packedChange
	ids        []byte
	droppedIDs uint64 // In bytes.
}

// packedChange is a Change whose id lies in the history's. Its bounds count the dropped bytes too.
type packedChange struct {
	idFrom, idTo uint64
	head         Head
	seen         store.Revision
}

func (h *history) idOf(change packedChange) []byte {
	return h.ids[change.idFrom-h.droppedIDs : change.idTo-h.droppedIDs]
}

// code has the form of a list of Change.
func (h *history) code(c *coder) {
	number(c, &h.dropped)
	number(c, &h.droppedSeen)
	for i := range c.length(len(h.changes)) {
		if c.reading {
			var change Change
			change.code(c)
			h.add(change)
			continue
		}
		change, id := h.changes[i], h.idOf(h.changes[i])
		blob(c, &id)
		change.head.code(c)
		number(c, &change.seen)
	}
}

func (h *history) add(change Change) {
	from := h.droppedIDs + uint64(len(h.ids))
	h.ids = append(h.ids, change.Call...)
	h.changes = append(h.changes, packedChange{from, from + uint64(len(change.Call)), change.Head, change.Seen})
	if oldest := h.changes[0]; len(h.changes) > keptChanges {
		h.dropped, h.droppedSeen, h.changes = h.dropped+1, oldest.seen, h.changes[1:]
		h.ids, h.droppedIDs = h.ids[oldest.idTo-h.droppedIDs:], oldest.idTo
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
		first = h.dropped + 1 + uint64(sort.Search(len(h.changes), func(i int) bool { return h.changes[i].seen >= q.Seen }))
	}
	if first <= h.dropped || first > h.last()+1 {
		return Changes{Lost: true}
	}
	packed := h.changes[first-h.dropped-1:]
	changes := make([]Change, min(len(packed), max(0, q.Limit)))
	for i := range changes {
		changes[i] = Change{ident.CallID(h.idOf(packed[i])), packed[i].head, packed[i].seen}
	}
	return Changes{First: first, Changes: changes}
}
