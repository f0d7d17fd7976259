package call

import (
	"slices"
	"time"

	"stayline/internal/base/level"
	"stayline/internal/call/leg"
	"stayline/internal/sip"
	"stayline/internal/sip/txn"
)

// A 100 Trying shows only that the next hop is alive (RFC 3261 §21.1.1). A host that shows nothing more has stalled, or
// the call is merely slow. So the next is tried beside it, and the first to show progress keeps the call. An emergency call has
// a vigil instead.
const (
	stallTime = 10 * time.Second
	// The INVITE is first repeated stallAsks times, askAgain apart, in case a 180 was lost or went to an earlier owner.
	stallAsks = 2
	// lastChance follows the callee's refusal on the spare, which the slow call itself may have caused.
	lastChance = 20 * time.Second
)

// stall is the wait for one leg's progress. An heir begins it anew.
type stall struct {
	leg   LegID
	until time.Time // Zero once the wait is over.
	asks  int
	// refused says that the callee has refused the spare.
	refused bool
}

// Deadline is when the hunt next needs a step; zero for never.
func (d *dialler) Deadline() time.Time {
	next := d.Tree.Deadline()
	for _, w := range d.stalls {
		next = txn.Earliest(next, w.until)
	}
	return next
}

func (d *dialler) stallOf(l *leg.Leg) *stall {
	i := slices.IndexFunc(d.stalls, func(w *stall) bool { return w.leg == l.ID })
	if i < 0 {
		i, d.stalls = len(d.stalls), append(d.stalls, &stall{leg: l.ID})
	}
	return d.stalls[i]
}

func mayStall(l *leg.Leg) bool { return l.Calling() && !l.IsPhone() && !l.Place.Emergency }

func hasStalled(l *leg.Leg) bool { return mayStall(l) && l.Place.Vigil.Overdue }

// watchStalls times each leg that has had only 100 Trying, while its branch has another host.
func (d *dialler) watchStalls(s *step) {
	if d == nil || s.View.Level < level.Four {
		return
	}
	for _, l := range s.Legs {
		known := slices.ContainsFunc(d.stalls, func(w *stall) bool { return w.leg == l.ID })
		if !known && mayStall(l) && !hasStalled(l) && isProceeding(l) && l.RemoteTag == "" && d.hasSpare(s, l) {
			d.stallOf(l).until = s.Now.Add(stallTime - stallAsks*askAgain)
		}
	}
	for _, w := range d.stalls {
		switch l := s.leg(w.leg); {
		case l == nil || !mayStall(l):
			w.until = time.Time{}
		case !txn.Expired(&w.until, s.TakenUntil()):
		case w.refused:
			s.leave(l)
		case w.asks < stallAsks:
			w.until, w.asks = s.Now.Add(askAgain), w.asks+1
			l.Out.Ask(s.On(l))
		default:
			d.stalled(s, l)
		}
	}
}

func (d *dialler) hasSpare(s *step, l *leg.Leg) bool {
	b := d.branchOf(l)
	return b.HasMore() || slices.ContainsFunc(b.Target.Trunks, func(trunk string) bool {
		return slices.ContainsFunc(s.Trunks.AllFlows(trunk), func(f sip.Flow) bool { return !b.HasTried(trunk, f) })
	})
}

// stalled leaves the trunk's other hosts for last, since they may lead to the same switch.
func (d *dialler) stalled(s *step, l *leg.Leg) {
	if b := d.branchOf(l); b.Next < len(b.Target.Trunks) {
		b.Flows = nil
	}
	l.Place.Vigil.Overdue = true
	s.Note(leg.Learnt)
}

// endStalls is for a leg that has shown progress. Those that were tried beside it are cancelled.
func (d *dialler) endStalls(s *step, l *leg.Leg) {
	if !mayStall(l) {
		return
	}
	s.NoteIf(hasStalled(l), leg.Learnt)
	l.Place.Vigil.Overdue, d.stallOf(l).until = false, time.Time{}
	for _, other := range s.Legs {
		if other != l && mayStall(other) && other.Place.Branch == l.Place.Branch {
			s.leave(other)
		}
	}
}

// refusedBeside is for a leg whose callee has refused. Those that have stalled get a last chance, unless it is one itself
// and may only have given up.
func (d *dialler) refusedBeside(s *step, l *leg.Leg) {
	if !mayStall(l) || hasStalled(l) {
		return
	}
	for _, other := range s.Legs {
		if hasStalled(other) && other.Place.Branch == l.Place.Branch {
			w := d.stallOf(other)
			w.refused, w.until = true, s.Now.Add(lastChance)
		}
	}
}

// isDoubled reports whether a leg has stalled, and a later one is tried in its place. The two take one of the tenant's lines.
func (c *call) isDoubled(l *leg.Leg) bool {
	return hasStalled(l) && c.findLeg(func(other *leg.Leg) bool {
		return other.ID > l.ID && other.Calling() && limited(other) && other.Place.Branch == l.Place.Branch
	}) != nil
}
