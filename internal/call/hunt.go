package call

import (
	"cmp"
	"math"
	"net/netip"
	"slices"
	"time"

	"stayline/internal/call/routing"
	"stayline/internal/sip"
	"stayline/internal/sip/txn"
)

const (
	maxDepth    = 10  // Forwards and groups on one path.
	maxBranches = 128 // In one hunt.
	maxLegs     = 250 // In the life of one call.
	// gatherTime is how long INVITEs wait for one another, so that one save admits a whole ring group. It is
	// also when a caller must have 100 Trying (RFC 3261 §17.2.1).
	gatherTime = 200 * time.Millisecond
	// askAgain is when a lookup or an allocation without an answer is taken for lost.
	askAgain = time.Second

	root      = -1 // The parent of the first branch.
	exhausted = math.MaxInt16
)

// hunt is the search for someone to answer a leg: a tree of the targets tried, whose leaves are legs.
type hunt struct {
	For LegID `cbor:"1,keyasint"`
	// A branch comes after its parent, and none is removed.
	Branches []*branch `cbor:"2,keyasint"`
	Hops     int       `cbor:"3,keyasint"`
	// Progress is the status, 180 or 183, that the waiting caller should have.
	Progress int `cbor:"4,keyasint,omitempty"`
	// Diversions are those that the caller's INVITE brought.
	Diversions []string `cbor:"5,keyasint,omitempty"`
	// So are Signed and Location.
	Signed   *signed  `cbor:"6,keyasint,omitempty"`
	Location location `cbor:"7,keyasint,omitzero"`

	gather time.Time
}

type branch struct {
	Parent int            `cbor:"1,keyasint"`
	Target routing.Target `cbor:"2,keyasint"`
	// Reason says why the parent diverted the call here (RFC 5806); empty for a group's member.
	Reason string `cbor:"3,keyasint,omitempty"`
	// Next counts the members, trunks or lookups that have been tried.
	Next int `cbor:"4,keyasint,omitempty"`
	// Flows are the hosts not yet tried, of the trunk before Next or of the URI.
	Flows   []sip.Flow `cbor:"5,keyasint,omitempty"`
	Looking bool       `cbor:"6,keyasint,omitempty"`
	Until   time.Time  `cbor:"7,keyasint,omitzero"`
	// Grouped branches are inside a group, where one member's voicemail must not take the call from the rest.
	Grouped  bool            `cbor:"8,keyasint,omitempty"`
	FellBack bool            `cbor:"9,keyasint,omitempty"`
	Closed   bool            `cbor:"10,keyasint,omitempty"`
	Failure  routing.Failure `cbor:"11,keyasint,omitzero"`

	askAt time.Time
	// pause is until when a new attempt waits for one on a lost address to be cleared, so that the two do not ring together.
	pause time.Time
}

func (h *hunt) deadline() time.Time {
	next := h.gather
	for _, b := range h.Branches {
		if !b.Closed {
			next = txn.Earliest(next, b.Until, b.askAt, b.pause)
		}
	}
	return next
}

// path returns a branch and its ancestors, nearest first.
func (h *hunt) path(i int) []*branch {
	var path []*branch
	for ; i != root; i = h.Branches[i].Parent {
		path = append(path, h.Branches[i])
	}
	return path
}

func (s *step) startHunt(waiting *leg, target routing.Target, hops int, diversions []string) {
	s.Hunt = &hunt{For: waiting.ID, Hops: hops, Diversions: diversions}
	s.openBranch(root, target, "")
}

func (s *step) openBranch(parent int, target routing.Target, reason string) {
	h, target := s.Hunt, target.At(s.Now)
	path := h.path(parent)
	if len(path) >= maxDepth || len(h.Branches) >= maxBranches || slices.ContainsFunc(path, func(b *branch) bool { return b.Target.Same(target) }) {
		h.Branches[parent].fail(routing.Loop)
		return
	}
	b := &branch{Parent: parent, Target: target, Reason: reason, Failure: target.Failure}
	ring := target.Ring
	if target.InOrder {
		ring = 0
	}
	if parent != root {
		above := path[0]
		member := above.Target.Kind == routing.Group && reason == ""
		if b.Grouped = above.Grouped || member; b.Grouped {
			ring = 0
		}
		if member && above.Target.InOrder {
			ring = above.Target.Ring
		}
	}
	if ring > 0 {
		b.Until = s.Now.Add(ring)
	}
	if target.Failure.Status != 0 {
		b.Next = exhausted
	}
	if target.Number != "" && target.Tenant != "" && target.Tenant != s.Record.Tenant {
		s.Record.Reach(reached(s.Directory, s.leg(h.For).Party, target, s.Now))
	}
	if target.Emergency {
		s.Alarm = cmp.Or(s.Alarm, newAlarm(s.Directory, s.Record.ID, s.leg(h.For).Party, target, s.Now))
		// Those that seem to be down come last.
		b.Target.Trunks = slices.SortedStableFunc(slices.Values(target.Trunks), func(x, y string) int {
			return cmp.Compare(min(len(s.Trunks.Flows(y)), 1), min(len(s.Trunks.Flows(x)), 1))
		})
	}
	h.Branches, h.gather = append(h.Branches, b), s.Now.Add(gatherTime)
}

func (b *branch) fail(failure routing.Failure) { b.Failure = b.Failure.Or(failure) }

func (b *branch) stop() {
	b.Next, b.Flows, b.Looking, b.Until, b.askAt = exhausted, nil, false, time.Time{}, time.Time{}
}

func (s *step) settleHunt() {
	if s.Hunt != nil && s.expired(&s.Hunt.gather) && !s.Admitted {
		s.out.Save = true
	}
	for i := 0; s.Hunt != nil && i < len(s.Hunt.Branches); i++ {
		if s.advance(i) {
			i = -1 // Its parent may be able to move now.
		}
	}
}

// advance moves one branch a step, and reports whether it did.
func (s *step) advance(i int) bool {
	b := s.Hunt.Branches[i]
	if b.Closed {
		return false
	}
	if s.expired(&b.Until) {
		s.abandon(i)
		b.Failure = routing.NoAnswer
	}
	if b.Looking {
		s.look(b)
		return false
	}
	if s.expired(&b.pause); s.findLeg(func(l *leg) bool { return l.Branch == i && l.Out != nil && l.Out.Deaf }) == nil {
		b.pause = time.Time{}
	}
	if s.occupied(i) || !b.pause.IsZero() {
		return false
	}
	if s.tryNext(i) {
		return true
	}
	b.stop()
	b.Failure = cmp.Or(b.Failure, routing.Unreachable)
	if to, reason := routing.Fallback(s.Directory, b.Target, b.Failure); to != "" && !b.Grouped && !b.FellBack {
		s.divert(i, routing.Follow(s.Directory, b.Target.Tenant, to), reason)
		return true
	}
	b.Closed = true
	if b.Parent == root {
		s.huntFailed(b.Failure)
	} else {
		s.Hunt.Branches[b.Parent].fail(b.Failure)
	}
	return true
}

// divert replaces all that a branch was ringing by one other target.
func (s *step) divert(i int, target routing.Target, reason string) {
	b := s.Hunt.Branches[i]
	s.abandon(i)
	b.FellBack, b.Failure = true, routing.Failure{}
	s.openBranch(i, target, reason)
}

func (s *step) occupied(i int) bool {
	return slices.ContainsFunc(s.Legs, func(l *leg) bool { return l.calling() && l.Branch == i }) ||
		slices.ContainsFunc(s.Hunt.Branches, func(b *branch) bool { return b.Parent == i && !b.Closed })
}

// abandon stops everything under a branch.
func (s *step) abandon(i int) {
	s.Hunt.Branches[i].stop()
	for _, l := range s.Legs {
		if l.calling() && l.Branch == i {
			s.leave(l)
		}
	}
	for j, child := range s.Hunt.Branches {
		if child.Parent == i && !child.Closed {
			s.abandon(j)
			child.Closed = true
		}
	}
}

// tryNext starts the branch's next attempt, if it has one.
func (s *step) tryNext(i int) bool {
	b := s.Hunt.Branches[i]
	target := b.Target
	switch {
	case len(b.Flows) > 0:
		flow := b.Flows[0]
		b.Flows = b.Flows[1:]
		s.dialOutside(i, flow)
	case b.Next < len(target.Trunks):
		if b.Flows = s.reachable(s.Trunks.Flows(target.Trunks[b.Next])); target.Emergency {
			b.Flows = s.everyWay(target.Trunks[b.Next])
		}
		b.Next++
		b.fail(routing.Unavailable)
	case b.Next < len(target.Members):
		members, reason := target.Members[b.Next:], ""
		if target.InOrder {
			members = members[:1]
		}
		if target.Closed {
			reason = "time-of-day"
		} else if target.Kind == routing.Forward {
			reason = "unconditional"
		}
		b.Next += len(members)
		for _, member := range members {
			s.openBranch(i, routing.Follow(s.Directory, target.Tenant, member), reason)
		}
	case b.Next == 0 && (target.Kind == routing.Phone || target.Kind == routing.URI):
		b.Next, b.Looking = 1, true
	default:
		return false
	}
	return true
}

// everyWay leads to each host of a trunk, from this server if the trunk's own address is gone.
func (e *Env) everyWay(trunk string) []sip.Flow {
	flows := e.Trunks.AllFlows(trunk)
	for i, flow := range flows {
		if !e.View.Reachable(flow.Local.Addr()) {
			flows[i].Local = netip.AddrPortFrom(e.Home.Addr(), flow.Local.Port())
		}
	}
	return flows
}

// legFailed notes that a leg which we were calling will not answer.
func (s *step) legFailed(l *leg, failure routing.Failure, failOver bool) {
	b := s.Hunt.Branches[l.Branch]
	if b.fail(failure); !failOver {
		b.Next, b.Flows = exhausted, nil
	}
	s.leave(l)
}

func (s *step) huntFailed(failure routing.Failure) {
	s.Hunt = nil
	if s.Transfer != nil {
		s.transferFailed(failure)
	} else {
		s.end(failure, s.Now)
	}
}

// won connects the waiting leg to the first that answered.
func (s *step) won(winner *leg) {
	if s.Hunt.Branches[winner.Branch].Target.Emergency {
		s.Emergency, s.Until = true, time.Time{}
	}
	s.closeHunt(winner)
}

func (s *step) closeHunt(winner *leg) {
	h := s.Hunt
	for _, l := range s.Legs {
		if l.calling() {
			if l.Out != nil {
				l.Out.Elsewhere = true
			}
			s.leave(l)
		}
	}
	s.Hunt, s.out.Save = nil, true
	winner.Branch = 0
	if s.Transfer != nil {
		s.transferred()
	}
	s.connect(s.leg(h.For), winner)
}

func (s *step) connect(a, b *leg) {
	s.Pair, a.Stubborn, b.Stubborn = [2]LegID{a.ID, b.ID}, false, false
}
