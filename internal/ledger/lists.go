package ledger

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/base/level"
	"stayline/internal/cluster"
)

// FindCall asks who owns a call. One that was never admitted counts as gone.
type FindCall struct{ ID ident.CallID }

func (q *FindCall) code(c *coder) { text(c, &q.ID) }

// Head says who owns a call, or last did.
type Head struct {
	Owner ident.Incarnation
	Epoch ident.Epoch
	Gone  bool
}

func (h *Head) code(c *coder) {
	number(c, &h.Owner)
	number(c, &h.Epoch)
	c.flag(&h.Gone)
}

func (q *FindCall) answer(s *State) Head {
	if call := s.calls.get(q.ID); call != nil {
		return Head{Owner: call.Owner, Epoch: call.Epoch}
	}
	return Head{Gone: true}
}

// FindTakers asks for the calls that took a leg from the given one in a transfer.
type FindTakers struct{ ID ident.CallID }

func (q *FindTakers) code(c *coder) { text(c, &q.ID) }

// Takers answers FindTakers.
type Takers struct{ Calls []ident.CallID }

func (t *Takers) code(c *coder) { list(c, &t.Calls, text) }

func (q *FindTakers) answer(s *State) Takers { return Takers{slices.Sorted(maps.Keys(s.takers[q.ID]))} }

// ListShare asks for a server's calls: those that are filed under some addresses, or all of them.
type ListShare struct {
	Of  ident.Incarnation
	Via []netip.Addr
	All bool
}

func (q *ListShare) code(c *coder) {
	number(c, &q.Of)
	list(c, &q.Via, addr)
	c.flag(&q.All)
}

// Share answers ListShare.
type Share struct {
	Calls     []Call
	NoneLeft  bool // The server has no call, under any address.
	LastAlive time.Time
	// LastChange is the last change to any of the server's calls, up to its fence.
	LastChange ident.Serial
}

func (share *Share) code(c *coder) {
	structs(c, &share.Calls)
	c.flag(&share.NoneLeft)
	c.instant(&share.LastAlive)
	number(c, &share.LastChange)
}

func (q *ListShare) answer(s *State) Share { return (&ListDealt{ListShare: *q}).answer(s) }

// ListDealt is ListShare, and also asks for one server's part of the calls that are filed under some more addresses.
type ListDealt struct {
	ListShare
	Dealt []netip.Addr
	Among cluster.Deal
	To    ident.Incarnation
}

// Since is the level that brought it.
func (*ListDealt) Since() level.Level { return level.Five }

func (q *ListDealt) code(c *coder) {
	q.ListShare.code(c)
	list(c, &q.Dealt, addr)
	list(c, (*[]ident.Incarnation)(&q.Among), number)
	number(c, &q.To)
}

func (q *ListDealt) answer(s *State) Share {
	owned := s.owned[q.Of]
	share := Share{NoneLeft: len(owned) == 0}
	if w := s.writers[q.Of]; w != nil {
		share.LastAlive, share.LastChange = w.lastAlive, w.lastChange
	}
	var ids []ident.CallID
	for via, filed := range owned {
		if q.All || slices.Contains(q.Via, via) {
			ids = slices.AppendSeq(ids, maps.Keys(filed))
		} else if slices.Contains(q.Dealt, via) {
			for id := range filed {
				if q.Among.Gives(id, q.To) {
					ids = append(ids, id)
				}
			}
		}
	}
	slices.Sort(ids)
	share.Calls = make([]Call, len(ids))
	for i, id := range ids {
		share.Calls[i] = *s.calls.get(id)
		share.Calls[i].Value = nil
	}
	return share
}

// CallPage has calls without Audio and Value.
type CallPage struct {
	Calls []Call
	More  bool
	Next  uint64 // The sequence number of the next Change.
}

func (p *CallPage) code(c *coder) {
	number(c, &p.Next)
	structs(c, &p.Calls)
	c.flag(&p.More)
}

func (p *CallPage) add(call *Call) {
	p.Calls = append(p.Calls, *call)
	p.Calls[len(p.Calls)-1].Audio, p.Calls[len(p.Calls)-1].Value = nil, nil
}

// GetCall asks for one call. The page is empty if there is none.
type GetCall struct{ ID ident.CallID }

func (q *GetCall) code(c *coder) { text(c, &q.ID) }

func (q *GetCall) answer(s *State) (page CallPage) {
	if call := s.calls.get(q.ID); call != nil {
		page.add(call)
	}
	return page
}

// ListCalls asks for a page of all calls, in an order that depends only on their ids.
type ListCalls struct {
	After ident.CallID // The last of the page before.
	Limit int          // 0 means all.
}

func (q *ListCalls) code(c *coder) {
	text(c, &q.After)
	number(c, &q.Limit)
}

func (q *ListCalls) answer(s *State) (page CallPage) {
	page.Next = s.history.last() + 1
	slot, after := 0, q.After
	if after != "" {
		slot = slotOf(after)
	}
	for ; slot < Slots; slot, after = slot+1, "" {
		for _, call := range slices.SortedFunc(maps.Values(s.calls.slots[slot]), func(a, b *Call) int { return cmp.Compare(a.ID, b.ID) }) {
			if call.ID <= after {
				continue
			}
			if page.More = q.Limit > 0 && len(page.Calls) == q.Limit; page.More {
				return page
			}
			page.add(call)
		}
	}
	return page
}

// AdmissionSlack covers a call that has begun but is not stored yet, and the differences between servers' clocks.
const AdmissionSlack = time.Minute

// FindOldest asks when the oldest call without a record began. That may be one which the ledger has yet to hear of, since a
// server keeps its writes through an outage. Only its heartbeat or its fence shows that it has none.
type FindOldest struct{}

func (*FindOldest) code(*coder) {}

// Oldest answers FindOldest. Since is zero if there can be no such call.
type Oldest struct{ Since time.Time }

func (o *Oldest) code(c *coder) { c.instant(&o.Since) }

func (o *Oldest) lower(to time.Time) {
	if !to.IsZero() && (o.Since.IsZero() || to.Before(o.Since)) {
		o.Since = to
	}
}

func (*FindOldest) answer(s *State) (oldest Oldest) {
	for _, slot := range s.calls.slots {
		for _, call := range slot {
			oldest.lower(call.OpenSince)
		}
	}
	for _, w := range s.writers {
		if !w.fenced && !w.lastAlive.IsZero() {
			oldest.lower(w.lastAlive.Add(-AdmissionSlack))
		}
	}
	return oldest
}

// Count asks how many live calls each server has, and how many bindings each address.
type Count struct{}

func (*Count) code(*coder) {}

// Census answers Count. It leaves out those that have none, but not a server whose calls have ended and are being cleared.
type Census struct {
	Calls    map[ident.Incarnation]int
	Bindings map[netip.Addr]int
	Next     uint64 // The sequence number of the next Change.
}

func (census *Census) code(c *coder) {
	counts(c, &census.Calls, number)
	counts(c, &census.Bindings, addr)
	number(c, &census.Next)
}

func counts[K comparable](c *coder, all *map[K]int, codeKey func(*coder, *K)) {
	keys := slices.Collect(maps.Keys(*all))
	if c.reading {
		*all = map[K]int{}
	}
	list(c, &keys, func(c *coder, key *K) {
		codeKey(c, key)
		n := (*all)[*key]
		number(c, &n)
		(*all)[*key] = n
	})
}

func (*Count) answer(s *State) Census {
	census := Census{Calls: map[ident.Incarnation]int{}, Bindings: map[netip.Addr]int{}, Next: s.history.last() + 1}
	for owner := range s.owned {
		census.Calls[owner] = s.unrecorded[owner]
	}
	for ip, a := range s.addresses {
		if a.bindings > 0 {
			census.Bindings[ip] = a.bindings
		}
	}
	return census
}
