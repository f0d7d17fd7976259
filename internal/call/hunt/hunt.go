// Package hunt searches for someone to answer a call. It keeps a tree of the targets tried, through groups, forwards
// and trunks, and says which to ring next. Its user rings them, and reports those that fail.
package hunt

import (
	"cmp"
	"math"
	"slices"
	"time"

	"stayline/internal/base/panics"
	"stayline/internal/call/routing"
	"stayline/internal/provision/directory"
	"stayline/internal/sip"
	"stayline/internal/sip/txn"
)

const (
	maxDepth    = 10  // Forwards and groups on one path.
	maxBranches = 128 // In one hunt, after which no group gets more. The other branches form one path.
	// gatherTime is how long INVITEs wait for one another, so that one save admits a whole ring group. It is
	// also when a caller must have 100 Trying (RFC 3261 §17.2.1).
	gatherTime = 200 * time.Millisecond
	// askAgain is when a lookup without an answer is taken for lost.
	askAgain = time.Second
	// moveTime is how long a call that has nowhere else to go waits for a trunk to get its new address, and movePoll
	// how often it looks.
	moveTime, movePoll = 4 * time.Second, 50 * time.Millisecond

	root      = -1 // The parent of the first branch.
	exhausted = math.MaxInt16
)

// Legs are the calls that a hunt has under way, each on one of its branches.
type Legs interface {
	// Ringing reports whether the branch must wait for a leg to answer or fail.
	Ringing(branch int) bool
	// Overdue reports whether it has a leg that may still answer, but holds up no other attempt.
	Overdue(branch int) bool
	// Rang reports whether any of its legs has said that it rings.
	Rang(branch int) bool
	// Responded reports whether any of those that are left has given any response.
	Responded(branch int) bool
	// Lingering reports whether one whose address was lost is still being cancelled.
	Lingering(branch int) bool
	// TakenUntil returns a time before which all their responses have been taken. No ring time ends ahead of it.
	TakenUntil() time.Time
	Dial(branch int, attempt Attempt)
	Cancel(branch int)
	// Look asks where a phone or the host of a URI is. The answer goes to Branch.Found.
	Look(target routing.Target)
	// Flows returns the ways to a trunk's hosts. For an emergency call they include those that seem to be down.
	Flows(trunk string, emergency bool) []sip.Flow
	// AllFlows includes those for any call. There are none while the trunk is moving to a new address.
	AllFlows(trunk string) (flows []sip.Flow, moving bool)
	// Reached is told of each target as it is added, and may change it.
	Reached(target *routing.Target)
}

// World is what a hunt needs in order to move.
type World struct {
	Now       time.Time
	Directory directory.Directory
	Legs      Legs
}

// Tree is one hunt.
type Tree struct {
	// A branch comes after its parent, and none is removed.
	Branches []*Branch `cbor:"2,keyasint"`

	gather time.Time
}

// Attempt is a call to one host of a trunk, or of the branch's URI if Trunk is empty.
type Attempt struct {
	Trunk string       `cbor:"1,keyasint,omitempty"`
	Flow  sip.Flow     `cbor:"2,keyasint"`
	Shed  routing.Shed `cbor:"3,keyasint,omitempty"`
}

// Branch is one target.
type Branch struct {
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
	// Tried are the attempts so far, with those that are deferred, and Extra those to make before any other.
	Tried []Attempt `cbor:"12,keyasint,omitempty"`
	Extra []Attempt `cbor:"13,keyasint,omitempty"`
	// LastResort says that the hosts which seem to be down are being tried, since no other is left.
	LastResort bool `cbor:"14,keyasint,omitempty"`
	// Overtime says that it would have been closed, but for an emergency service that is being tried here or below.
	Overtime bool `cbor:"15,keyasint,omitempty"`
	// Signature has the headers that an outside signer gave for the attempts that follow.
	Signature txn.Fields `cbor:"160,keyasint,omitempty" level:"2"`

	askAt       time.Time
	lookedTwice bool
	// pollAt is when to look again at a trunk that is moving, and movedBy when to give it up.
	pollAt, movedBy time.Time
	// pause is until when a new attempt waits for one on a lost address to be cleared, so that the two do not ring together.
	pause time.Time
	// resumeAt ends the wait of Postpone, which was first called at postponed.
	resumeAt, postponed time.Time
	// stuck says that all the hosts of an emergency service are overdue.
	stuck  bool
	unrung unrung
}

// Found ends the branch's lookup. The flows are those of a URI's host.
func (b *Branch) Found(flows ...sip.Flow) {
	b.Looking, b.askAt, b.Flows = false, time.Time{}, append(b.Flows, flows...)
}

// LookOnceMore reports whether the answer to the branch's lookup may be passed over, so that it is asked again. Only the first may.
func (b *Branch) LookOnceMore() bool {
	first := !b.lookedTwice
	b.lookedTwice = true
	return first
}

// Fail notes a reason why the branch may not be answered. Unless it fails over, no other host or trunk is tried.
func (b *Branch) Fail(failure routing.Failure, failOver bool) {
	if b.Failure = b.Failure.Or(failure); !failOver {
		b.Next, b.Flows, b.Extra, b.resumeAt = exhausted, nil, nil, time.Time{}
	}
}

// Restart has the branch tried from its beginning, once its last attempt has been cleared.
func (b *Branch) Restart(now time.Time) {
	b.Next, b.Flows, b.Tried, b.Extra, b.LastResort = 0, nil, nil, nil, false
	b.pause, b.movedBy = now.Add(askAgain), time.Time{}
}

// Postpone has the branch tried from its beginning after a wait. It returns for how long it has been put off so far.
func (b *Branch) Postpone(now time.Time, wait time.Duration) time.Duration {
	b.Restart(now)
	b.resumeAt, b.postponed = now.Add(wait), cmp.Or(b.postponed, now)
	return now.Sub(b.postponed)
}

// Repeat has an attempt made once more at a later time, and reports true, unless the branch would then have waited for longest.
func (b *Branch) Repeat(attempt Attempt, now, at time.Time, longest time.Duration) bool {
	if b.postponed = cmp.Or(b.postponed, now); at.Sub(b.postponed) >= longest {
		return false
	}
	b.resumeAt = at
	b.Retry(attempt)
	return true
}

// Retry has an attempt made once more, before any other.
func (b *Branch) Retry(attempt Attempt) { b.Extra = slices.Insert(b.Extra, 0, attempt) }

// Defer has an attempt that sheds something made as the first of the last resorts.
func (b *Branch) Defer(attempt Attempt) {
	if b.LastResort {
		b.Retry(attempt)
	} else {
		b.Tried = append(b.Tried, attempt)
	}
}

// Forget has a host tried once more as a last resort, since the attempt left from an address that it may not have known.
func (b *Branch) Forget(trunk string, flow sip.Flow) {
	b.Tried = slices.DeleteFunc(b.Tried, func(a Attempt) bool { return a.Trunk == trunk && a.Flow.Remote == flow.Remote })
}

// HasTried reports whether a host has had an attempt that counts.
func (b *Branch) HasTried(trunk string, flow sip.Flow) bool {
	return slices.ContainsFunc(b.Tried, func(a Attempt) bool { return a.Trunk == trunk && a.Flow.Remote == flow.Remote })
}

// HasMore reports whether there is another host or trunk to try.
func (b *Branch) HasMore() bool {
	return len(b.Extra)+len(b.Flows) > 0 || b.Next < len(b.Target.Trunks)
}

func (b *Branch) stop() {
	b.Next, b.Flows, b.Extra, b.Looking = exhausted, nil, nil, false
	b.Until, b.askAt, b.pollAt, b.resumeAt = time.Time{}, time.Time{}, time.Time{}, time.Time{}
}

// takeLastResort queues the hosts that have been passed over, once every trunk has had its turn. It first waits for
// any trunk that is moving. An emergency call with nothing else to try waits for as long as a caller does.
func (b *Branch) takeLastResort(w World) {
	if b.HasMore() || b.LastResort || b.Next == 0 || b.Next != len(b.Target.Trunks) {
		return
	}
	b.movedBy = cmp.Or(b.movedBy, w.Now.Add(moveTime))
	b.Extra = slices.DeleteFunc(slices.Clone(b.Tried), func(a Attempt) bool { return a.Shed == routing.ShedNothing })
	anyMoves := false
	for _, trunk := range b.Target.Trunks {
		flows, moving := w.Legs.AllFlows(trunk)
		anyMoves = anyMoves || moving
		for _, flow := range flows {
			if !b.HasTried(trunk, flow) {
				b.Extra = append(b.Extra, Attempt{Trunk: trunk, Flow: flow})
			}
		}
	}
	until := b.movedBy
	if b.Target.Emergency && len(b.Extra) == 0 {
		until = until.Add(txn.Timeout - moveTime)
	}
	if anyMoves && w.Now.Before(until) {
		b.Extra, b.pollAt = nil, w.Now.Add(movePoll)
		return
	}
	b.LastResort = true
}

// Deadline is when Advance should next be called; zero for never.
func (t *Tree) Deadline() time.Time {
	next := t.gather
	for i, b := range t.Branches {
		if !b.Closed {
			next = txn.Earliest(next, t.ringsUntil(i), b.askAt, b.pause, b.pollAt, b.resumeAt)
		}
	}
	return next
}

// ringsUntil returns the end of a branch's ring time, or zero while it leads to an emergency service that is not stuck.
func (t *Tree) ringsUntil(i int) time.Time {
	if t.Branches[i].Until.IsZero() {
		return time.Time{}
	}
	for j, b := range t.Branches {
		if b.Target.Emergency && !b.Closed && !b.stuck && slices.Contains(t.Path(j), t.Branches[i]) {
			return time.Time{}
		}
	}
	return t.Branches[i].Until
}

// ringsOut reports whether a branch's ring time is over. Of those that an emergency service has held up, the earliest goes first.
func (t *Tree) ringsOut(i int, now time.Time) bool {
	until := t.ringsUntil(i)
	earlier := func(b *Branch) bool { return !b.Closed && b.stuck && !b.Until.IsZero() && b.Until.Before(until) }
	return txn.Due(until, now) && !slices.ContainsFunc(t.Branches, earlier)
}

// Path returns a branch and its ancestors, nearest first.
func (t *Tree) Path(i int) []*Branch {
	var path []*Branch
	for ; i != root; i = t.Branches[i].Parent {
		path = append(path, t.Branches[i])
	}
	return path
}

// HasSequel reports whether a group's next member or a forward would follow, were the branch unreachable.
func (t *Tree) HasSequel(dir directory.Directory, i int) bool {
	return slices.ContainsFunc(t.Path(i), func(b *Branch) bool {
		to, _ := routing.Fallback(dir, b.Target, routing.Unreachable)
		return b.Next < len(b.Target.Members) || to != "" && !b.Grouped && !b.FellBack
	})
}

// Gathering reports whether INVITEs that are ready should wait for others.
func (t *Tree) Gathering() bool { return !t.gather.IsZero() }

// GatherOver reports, once, that they have waited long enough.
func (t *Tree) GatherOver(now time.Time) bool { return txn.Expired(&t.gather, now) }

// Gathered notes that they are being sent.
func (t *Tree) Gathered() { t.gather = time.Time{} }

// Looking reports whether any lookup is still unanswered.
func (t *Tree) Looking() bool {
	return slices.ContainsFunc(t.Branches, func(b *Branch) bool { return b.Looking })
}

// LookAgain repeats those lookups at the next Advance.
func (t *Tree) LookAgain() {
	for _, b := range t.Branches {
		b.askAt = time.Time{}
	}
}

// Start gives an empty tree its first target.
func (t *Tree) Start(w World, target routing.Target) { t.open(w, root, target, "") }

// Confine keeps the call at its first target, as at a group's member: no forward of that is followed.
func (t *Tree) Confine() { t.Branches[0].Grouped = true }

// Tries reports whether any target of a tenant is still being tried.
func (t *Tree) Tries(tenant string) bool {
	return slices.ContainsFunc(t.Branches, func(b *Branch) bool { return !b.Closed && b.Target.Tenant == tenant })
}

// Dismiss fails those targets, with all that they have led to or would.
func (t *Tree) Dismiss(w World, tenant string, why routing.Failure) {
	for i, b := range t.Branches {
		if !b.Closed && b.Target.Tenant == tenant {
			t.abandon(w, i)
			b.FellBack, b.Failure = true, why
		}
	}
}

func (t *Tree) open(w World, parent int, target routing.Target, reason string) {
	path, target := t.Path(parent), target.At(w.Now)
	member := parent != root && path[0].Target.Kind == routing.Group && reason == ""
	grouped := member || parent != root && path[0].Grouped
	full := len(path) >= maxDepth || grouped && len(t.Branches) >= maxBranches
	if full && !t.isNewWayToHelp(w, target) || slices.ContainsFunc(path, func(b *Branch) bool { return b.Target.Same(target) }) {
		t.Branches[parent].Fail(routing.Loop, true)
		return
	}
	b := &Branch{Parent: parent, Target: target, Reason: reason, Grouped: grouped, Failure: target.Failure}
	ring := target.Ring
	if target.InOrder || grouped {
		ring = 0
	}
	if grouped && target.Closed { // Its voicemail would take the call from the members that are open.
		b.Failure = routing.Unreachable
	}
	if grouped && target.IsScripted() && (!member || target.Kind != routing.Menu && target.Kind != routing.Queue) { // As would a member's own mailbox or menu.
		b.Failure = routing.Unreachable
	}
	if member && path[0].Target.InOrder {
		ring = path[0].Target.Ring
	}
	if ring > 0 {
		b.Until, b.unrung.steppedAt = w.Now.Add(ring), w.Now
	}
	if b.Failure.Status != 0 {
		b.Next = exhausted
	}
	w.Legs.Reached(&b.Target)
	t.Branches, t.gather = append(t.Branches, b), w.Now.Add(gatherTime)
}

// isNewWayToHelp exempts the way to an emergency service from maxDepth and maxBranches. Each step of it gets one branch.
func (t *Tree) isNewWayToHelp(w World, target routing.Target) bool {
	return routing.IsEmergency(w.Directory, target, w.Now) && !slices.ContainsFunc(t.Branches, func(b *Branch) bool { return b.Target.Same(target) })
}

// Advance moves every branch as far as it can go. Once nobody is left to try, it returns why.
func (t *Tree) Advance(w World) (failure routing.Failure, over bool) {
	var rounds panics.Rounds
	for i := 0; i < len(t.Branches) && !t.Branches[0].Closed; i++ {
		if t.advance(w, i) {
			rounds.Next()
			i = -1 // Its parent may be able to move now.
		}
	}
	return t.Branches[0].Failure, t.Branches[0].Closed
}

// Scripted returns a branch that the cluster itself is to answer, if Advance has stopped at one. It waits for an emergency
// service that is being tried beside it, or has the caller in its queue.
func (t *Tree) Scripted(legs Legs) (branch int, found bool) {
	for i, b := range t.Branches {
		if b.Target.Emergency && !b.Closed && (!b.stuck || legs.Rang(i)) {
			return 0, false
		}
	}
	branch = slices.IndexFunc(t.Branches, func(b *Branch) bool { return !b.Closed && b.Target.IsScripted() && b.Next != exhausted })
	return branch, branch >= 0
}

// advance moves one branch a step, and reports whether it did.
func (t *Tree) advance(w World, i int) bool {
	b := t.Branches[i]
	if b.Closed {
		return false
	}
	if stuck := b.Target.Emergency && w.Legs.Overdue(i) && !w.Legs.Ringing(i) && !b.HasMore(); stuck != b.stuck {
		b.stuck = stuck
		return true
	}
	if t.ringsOut(i, w.Legs.TakenUntil()) {
		t.ringOut(w, i)
		return true
	}
	if b.Target.IsScripted() && b.Next != exhausted {
		return false
	}
	if b.Looking {
		if txn.Expired(&b.askAt, w.Now); b.askAt.IsZero() {
			b.askAt = w.Now.Add(askAgain)
			w.Legs.Look(b.Target)
		}
		return false
	}
	if txn.Expired(&b.pause, w.Now); !w.Legs.Lingering(i) {
		b.pause = time.Time{}
	}
	if txn.Expired(&b.resumeAt, w.Now); w.Legs.Ringing(i) || t.hasBusyChild(i) || !b.pause.IsZero() || !b.resumeAt.IsZero() {
		return false
	}
	b.pollAt = time.Time{}
	if b.takeLastResort(w); !b.pollAt.IsZero() {
		return false
	}
	if t.tryNext(w, i) {
		return true
	}
	if w.Legs.Overdue(i) {
		return false
	}
	b.stop()
	failure := cmp.Or(b.Failure, routing.Unreachable)
	if to, reason := routing.Fallback(w.Directory, b.Target, failure); to != "" && !b.Grouped && !b.FellBack {
		next := routing.Follow(w.Directory, b.Target.Tenant, to)
		if t.ringsBelow(w, i) && !routing.IsEmergency(w.Directory, next, w.Now) { // Voicemail would take the caller out of an emergency service's queue.
			return false
		}
		t.Divert(w, i, next, reason)
		return true
	}
	if t.hasOpenChild(i) {
		news := !b.Overtime
		b.Overtime = true
		return news
	}
	if b.Closed, b.Failure = true, failure; b.Parent != root {
		t.Branches[b.Parent].Fail(b.Failure, true)
		t.advance(w, b.Parent) // Its next member comes before an outer ring time that an emergency service has held up.
	}
	return true
}

// ringOut ends a branch's ring time. A busy extension stays so if its other devices never responded.
func (t *Tree) ringOut(w World, i int) {
	b := t.Branches[i]
	if b.Target.Kind != routing.Phone || b.Failure.Cause != routing.Busy.Cause || w.Legs.Responded(i) {
		b.Failure = routing.NoAnswer
	}
	if t.abandon(w, i); b.Target.Emergency && b.Parent != root {
		t.advance(w, b.Parent) // Its next member comes before an outer group's ring time.
	}
}

// Divert replaces all that a branch was ringing by one other target.
func (t *Tree) Divert(w World, i int, target routing.Target, reason string) {
	b := t.Branches[i]
	t.abandon(w, i)
	b.FellBack, b.Failure = true, routing.Failure{}
	t.open(w, i, target, reason)
}

func (t *Tree) hasOpenChild(i int) bool {
	return slices.ContainsFunc(t.Branches, func(b *Branch) bool { return b.Parent == i && !b.Closed })
}

func (t *Tree) ringsBelow(w World, i int) bool {
	for j, b := range t.Branches {
		if b.Parent == i && !b.Closed && (w.Legs.Rang(j) || t.ringsBelow(w, j)) {
			return true
		}
	}
	return false
}

// hasBusyChild leaves out those that only wait, past their time, for an emergency service that is stuck.
func (t *Tree) hasBusyChild(i int) bool {
	for j, b := range t.Branches {
		if b.Parent == i && !b.Closed && (!b.Overtime || b.Target.Emergency && !b.stuck || t.hasBusyChild(j)) {
			return true
		}
	}
	return false
}

// abandon stops everything under a branch, but for an emergency service.
func (t *Tree) abandon(w World, i int) {
	b := t.Branches[i]
	if b.Target.Emergency {
		b.Overtime, b.Until = true, time.Time{}
		return
	}
	b.stop()
	w.Legs.Cancel(i)
	for j, child := range t.Branches {
		if child.Parent == i && !child.Closed {
			t.abandon(w, j)
			child.Closed = !child.Target.Emergency && !t.hasOpenChild(j)
		}
	}
}

// tryNext starts the branch's next attempt, if it has one.
func (t *Tree) tryNext(w World, i int) bool {
	b := t.Branches[i]
	target := b.Target
	switch {
	case len(b.Extra) > 0:
		attempt := b.Extra[0]
		b.Extra = b.Extra[1:]
		w.Legs.Dial(i, attempt)
	case len(b.Flows) > 0:
		attempt := Attempt{Flow: b.Flows[0]}
		if b.Flows = b.Flows[1:]; target.Kind != routing.URI {
			attempt.Trunk = target.Trunks[b.Next-1]
		}
		b.Tried = append(b.Tried, attempt)
		w.Legs.Dial(i, attempt)
	case b.Next < len(target.Trunks):
		b.Flows = w.Legs.Flows(target.Trunks[b.Next], target.Emergency)
		b.Next++
		b.Fail(routing.Unavailable, true)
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
			t.open(w, i, routing.Follow(w.Directory, target.Tenant, member), reason)
		}
	case b.Next == 0 && (target.Kind == routing.Phone || target.Kind == routing.URI):
		b.Next, b.Looking = 1, true
	default:
		return false
	}
	return true
}
