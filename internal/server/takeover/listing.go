package takeover

import (
	"maps"
	"net/netip"
	"slices"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/cluster/lease"
	"stayline/internal/server/callstore"
)

// AheadLifetime outlasts the wait from a suspicion to its fence.
const AheadLifetime = lease.Max

// fewLost is the most suspects for which it is worth making plans. A site's come one by one, and each would outdate the last plan.
const fewLost = 2

// listAhead is a suspected server's share of calls, read while its lease runs out so that the audio need not wait for it.
type listAhead struct {
	via     []netip.Addr
	askedAt time.Time
	found   *callstore.Listing // Nil while it is being read.
}

// Suspected says that a majority of grantors have not heard the incarnation for half its lease.
func (t *Takeover) Suspected(inc ident.Incarnation) {
	if inc != t.Self && t.View.Live(inc) && !t.listingAhead(inc) {
		t.listAhead(inc)
	}
}

func (t *Takeover) listAhead(inc ident.Incarnation) {
	via := t.likelyShare(inc)
	slices.SortFunc(via, netip.Addr.Compare)
	ahead := &listAhead{via: slices.Compact(via), askedAt: t.Now()}
	t.ahead[inc] = ahead
	t.do.List(callstore.Share{Of: inc, Via: ahead.via}, func(found *callstore.Listing) {
		if ahead.found = found; found == nil && t.ahead[inc] == ahead {
			delete(t.ahead, inc)
		}
		t.Reconcile()
	})
}

// likelyShare returns the addresses by which a suspect's calls may come to this server. The other suspects may or may not
// go with it. A wrong guess costs a second list after the fence.
func (t *Takeover) likelyShare(inc ident.Incarnation) []netip.Addr {
	lost := t.lostWith(inc)
	if len(lost) > fewLost {
		if ips, enough := t.standingBy(lost); enough {
			return append(t.Plan.Share(t.Self), ips...)
		}
	}
	return slices.Concat(t.Plan.Without(inc).Share(t.Self), t.Plan.Without(lost...).Share(t.Self))
}

// outgrown reports whether a suspect's list falls short, because many more have been suspected since.
func (t *Takeover) outgrown(inc ident.Incarnation) bool {
	lost := t.lostWith(inc)
	return len(lost) > fewLost && t.ahead[inc].lacks(t.Plan.Without(lost...).Share(t.Self))
}

func (a *listAhead) lacks(share []netip.Addr) bool {
	return slices.ContainsFunc(share, func(ip netip.Addr) bool { return !slices.Contains(a.via, ip) })
}

// standingBy returns the addresses of which this server is a standby. It can inherit no others if each address of the lost
// servers has a standby left, which enough says.
func (t *Takeover) standingBy(lost []ident.Incarnation) (ips []netip.Addr, enough bool) {
	isLeft := func(server ident.Incarnation) bool { return t.View.Live(server) && !slices.Contains(lost, server) }
	for ip, address := range t.View.Addresses {
		standbys := t.View.StandbysFor(address)
		if slices.Contains(lost, address.Holder) && !slices.ContainsFunc(standbys, isLeft) {
			return nil, false
		}
		if slices.Contains(standbys, t.Self) {
			ips = append(ips, ip)
		}
	}
	return ips, true
}

func (t *Takeover) listingAhead(inc ident.Incarnation) bool {
	return t.ahead[inc] != nil && t.ahead[inc].found == nil
}

// takeListAhead returns the list only if it is what a list after the fence would be: the ledger says that none of the
// server's calls has changed in between.
func (t *Takeover) takeListAhead(inc ident.Incarnation) *callstore.Listing {
	ahead, final := t.ahead[inc], t.final[inc]
	delete(t.ahead, inc)
	switch {
	case ahead == nil || ahead.found.LastChange != final.LastChange:
		return nil
	case slices.ContainsFunc(ahead.found.Calls, func(o callstore.Listed) bool { return o.Offered }):
		return nil // It may have been claimed and ended after the fence, and the order to that effect sent to the lost server.
	case ahead.lacks(t.Plan.Share(t.Self)):
		return nil
	}
	ahead.found.LastAlive = final.LastAlive
	return ahead.found
}

// ForgetListsAhead forgets the lists of servers that were suspected and not fenced.
func (t *Takeover) ForgetListsAhead() {
	maps.DeleteFunc(t.ahead, func(_ ident.Incarnation, a *listAhead) bool {
		return a.found != nil && t.Now().Sub(a.askedAt) > AheadLifetime
	})
}
