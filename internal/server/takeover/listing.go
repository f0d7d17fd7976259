package takeover

import (
	"maps"
	"net/netip"
	"slices"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/cluster/lease"
	"stayline/internal/ledger"
	"stayline/internal/server/callstore"
	"stayline/internal/server/part"
	"stayline/internal/server/plan"
)

// AheadLifetime outlasts the wait from a suspicion to its fence.
const AheadLifetime = lease.Max

// More than fewLost suspects are taken for a rack or a site. They come one by one, and each would outdate the last list.
// So they are listed at their reports, by one plan in which all are lost.
const fewLost = 2

// listAhead is a suspected server's share of calls, read before it is quiet so that the audio need not wait for it.
type listAhead struct {
	share   plan.Share
	askedAt time.Time
	found   *callstore.Listing // Nil while it is being read.
}

// Suspected says that a majority of grantors have not heard the incarnation for half its lease.
func (t *Takeover) Suspected(inc ident.Incarnation) {
	if inc == t.Self || !t.View.Live(inc) {
		return
	}
	if t.suspected[inc] = t.Now(); !t.listingAhead(inc) && len(t.suspects()) <= fewLost {
		t.listAhead(inc)
	} else if t.Active() {
		t.Reconcile() // Calls may wait for it to take them.
	}
}

// suspects returns the live servers that have just been suspected or reported.
func (t *Takeover) suspects() (suspects []ident.Incarnation) {
	// A suspicion comes half a lease before its report, and a fence a write after that, or an election.
	for inc, at := range t.suspected {
		if t.View.Live(inc) && (t.Now().Sub(at) < t.Allow(t.Lease, part.WriteTrips) || t.Now().Sub(t.reported[inc].at) < reportLifetime) {
			suspects = append(suspects, inc)
		}
	}
	return suspects
}

// planOfLosses returns the plan by which calls are taken. In a large loss it waits for no suspect's fence. A suspect that
// lives bids for its own share all the same, and one claim wins.
func (t *Takeover) planOfLosses() *plan.Plan {
	if suspects := t.suspects(); len(suspects)+len(t.lost) > fewLost {
		return t.Plan.Without(suspects...)
	}
	return t.Plan
}

func (t *Takeover) listAhead(inc ident.Incarnation) {
	ahead := &listAhead{share: t.likelyShare(inc), askedAt: t.Now()}
	t.ahead[inc] = ahead
	t.do.List(t.query(inc, ahead.share), func(found *callstore.Listing) {
		if ahead.found = found; found == nil && t.ahead[inc] == ahead {
			delete(t.ahead, inc)
		}
		t.Reconcile()
	})
}

func (t *Takeover) query(inc ident.Incarnation, share plan.Share) callstore.Share {
	return callstore.Share{ListShare: ledger.ListShare{Of: inc, Via: share.Via}, Dealt: share.Dealt, Among: share.Among, To: t.Self}
}

// likelyShare returns the calls of a suspect that may come to this server. A few other suspects may or may not
// go with it. A wrong guess costs a second list after the fence.
func (t *Takeover) likelyShare(inc ident.Incarnation) plan.Share {
	lost := append(t.suspects(), inc)
	share := t.Plan.Without(lost...).Share(t.Self, inc)
	if len(t.suspects()) <= fewLost {
		share.Via = slices.Compact(slices.SortedFunc(slices.Values(slices.Concat(share.Via, t.Plan.Without(inc).Share(t.Self, inc).Via)), netip.Addr.Compare))
	}
	return share
}

// outgrown reports whether a suspect's list falls short, because more have been suspected since.
func (t *Takeover) outgrown(inc ident.Incarnation) bool {
	return !t.ahead[inc].share.Covers(t.likelyShare(inc))
}

func (t *Takeover) listingAhead(inc ident.Incarnation) bool {
	return t.ahead[inc] != nil && t.ahead[inc].found == nil
}

// takeListAhead returns the list only if it is what a list after the fence would be: the ledger says that none of the
// server's calls has changed in between.
func (t *Takeover) takeListAhead(inc ident.Incarnation) *listAhead {
	ahead, final := t.ahead[inc], t.final[inc]
	delete(t.ahead, inc)
	switch {
	case ahead == nil || ahead.found.LastChange != final.LastChange:
		return nil
	case slices.ContainsFunc(ahead.found.Calls, func(o callstore.Listed) bool { return o.Offered }):
		return nil // It may have been claimed and ended after the fence, and the order to that effect sent to the lost server.
	}
	ahead.found.LastAlive = final.LastAlive
	return ahead
}

// ForgetListsAhead forgets the servers that were suspected and not fenced.
func (t *Takeover) ForgetListsAhead() {
	maps.DeleteFunc(t.ahead, func(_ ident.Incarnation, a *listAhead) bool {
		return a.found != nil && t.Now().Sub(a.askedAt) > AheadLifetime
	})
	maps.DeleteFunc(t.suspected, func(_ ident.Incarnation, at time.Time) bool { return t.Now().Sub(at) > AheadLifetime })
}
