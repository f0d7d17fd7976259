package takeover

import (
	"maps"
	"net/netip"
	"slices"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/cluster/lease"
	"stayline/internal/server/callstore"
	"stayline/internal/store"
)

// AheadLifetime outlasts the wait from a suspicion to its fence.
const AheadLifetime = lease.Max

// listAhead is a suspected server's share of calls, read while its lease runs out so that the audio need not wait for it.
type listAhead struct {
	via     []netip.Addr
	askedAt time.Time
	found   *callstore.Listing // Nil while it is being read.
}

// Suspected says that a majority of grantors have not heard the incarnation for half its lease.
func (t *Takeover) Suspected(inc ident.Incarnation) {
	if inc == t.Self || !t.View.Live(inc) || t.listingAhead(inc) {
		return
	}
	plan := t.Plan.Without(inc)
	ahead := &listAhead{via: plan.Share(t.Self), askedAt: t.Now()}
	t.ahead[inc] = ahead
	t.do.List(callstore.Share{Of: inc, Via: ahead.via, Count: plan.Coordinator(inc) == t.Self}, func(found *callstore.Listing) {
		if ahead.found = found; found == nil {
			delete(t.ahead, inc)
		}
		t.fence(inc)
		t.Reconcile()
	})
}

func (t *Takeover) listingAhead(inc ident.Incarnation) bool {
	return t.ahead[inc] != nil && t.ahead[inc].found == nil
}

// lastWrite is 0 if there is no list.
func (a *listAhead) lastWrite() store.Revision {
	if a == nil || a.found == nil {
		return 0
	}
	return a.found.LastWrite
}

// takeListAhead returns the list only if it is what a list after the fence would be. Before the fence a record changes
// in two ways: its owner writes, which the fence rules out by naming the last write, or it was offered and is claimed.
func (t *Takeover) takeListAhead(inc ident.Incarnation) *callstore.Listing {
	ahead := t.ahead[inc]
	delete(t.ahead, inc)
	switch last := ahead.lastWrite(); {
	case last == 0 || last != t.View.Servers[inc].LastWrite:
		return nil
	case slices.ContainsFunc(ahead.found.Calls, func(o callstore.Listed) bool { return o.Offered }):
		return nil
	case slices.ContainsFunc(t.Plan.Share(t.Self), func(ip netip.Addr) bool { return !slices.Contains(ahead.via, ip) }):
		return nil
	}
	return ahead.found
}

// ForgetListsAhead forgets the lists of servers that were suspected and not fenced.
func (t *Takeover) ForgetListsAhead() {
	maps.DeleteFunc(t.ahead, func(_ ident.Incarnation, a *listAhead) bool {
		return a.found != nil && t.Now().Sub(a.askedAt) > AheadLifetime
	})
}
