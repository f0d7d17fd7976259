package takeover

import (
	"maps"
	"net/netip"
	"slices"
	"sync"

	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	"stayline/internal/cluster/peer"
	"stayline/internal/server/callstore"
)

type lostCall struct {
	owner ident.Incarnation
	id    ident.CallID
}

// pending is a bid that has yet to be made, with the call as it was listed.
type pending struct {
	Bid
	listed callstore.Listed
	// awaited has the addresses whose connections may hold its messages.
	awaited []netip.Addr
	// yields is set while it leaves the loop to the addresses that are moving.
	yields bool
}

func (b *pending) key() lostCall { return lostCall{b.Was.Owner, b.Was.ID} }

// claimDelivered claims each call once no connection holds a message of its lost owner's. Such a message cannot be
// withdrawn, and the end would otherwise obey it under the next epoch (journal/bugs/old-request-follows-the-claim.md).
// Only an address's holder can say so. One that says nothing is replaced, and its heir is asked.
// A call is claimed as soon as that is known, but one that is paced first waits for a round if any address moves.
func (t *Takeover) claimDelivered(l *loss, bids []*pending) {
	moving := slices.ContainsFunc(l.addresses, t.View.Reachable)
	for _, b := range bids {
		b.yields = b.Paced && moving
		if t.undelivered[b.key()] = b; t.do.AskDelivery != nil {
			b.awaited = slices.Clone(b.Was.Summary.Written)
			for _, end := range b.Was.Summary.Ends {
				b.awaited = append(b.awaited, end.Signal)
			}
			if b.Was.Summary.SavedUnder < b.Was.Epoch && t.View.WritesUnlisted(b.Was.Summary) {
				b.awaited = slices.Collect(maps.Keys(t.View.Addresses))
			}
		}
	}
	t.claimClear(bids)
	t.claimRound(l, bids)
}

// claimClear makes those of the bids that wait for nothing.
func (t *Takeover) claimClear(bids []*pending) {
	for _, b := range bids {
		if t.undelivered[b.key()] == b && !b.yields && !t.awaits(b) {
			delete(t.undelivered, b.key())
			t.gathered = append(t.gathered, b.Bid)
		}
	}
	t.claimGathered()
}

// claimGathered makes a write at most once in claimEvery. A site's loss brings each survivor an answer from each holder about
// each lost server, and a write for each of those would keep the ledger's leader busy for longer than they save.
func (t *Takeover) claimGathered() {
	if t.gathering || len(t.gathered) == 0 {
		return
	}
	bids := t.gathered
	t.gathered, t.gathering = nil, true
	t.Loop.HurryAfter(claimEvery, func() {
		t.gathering = false
		t.claimGathered()
	})
	t.do.Claim(bids)
}

// claimRound asks again each time, since a holder that is not ready gives no answer.
func (t *Takeover) claimRound(l *loss, bids []*pending) {
	if bids = slices.DeleteFunc(bids, func(b *pending) bool { return t.undelivered[b.key()] != b }); len(bids) == 0 {
		return
	}
	asked := map[netip.Addr][]ident.CallID{}
	for _, b := range bids {
		for _, ip := range t.awaitedAt(b) {
			asked[ip] = append(asked[ip], b.Was.ID)
		}
	}
	for _, ip := range slices.SortedFunc(maps.Keys(asked), netip.Addr.Compare) {
		t.do.AskDelivery(t.holderOf(ip), peer.Delivery{Lost: l.account.Lost, IP: ip, Calls: asked[ip]})
	}
	before := t.View
	next := sync.OnceFunc(func() {
		for _, b := range bids {
			if b.yields = false; t.awaits(b) {
				t.followMoves(b.listed, before)
			}
		}
		t.claimClear(bids)
		t.claimRound(l, bids)
	})
	t.Loop.After(claimAfter, func() { t.Loop.Hurry(next) })
	t.Loop.HurryAfter(claimBy, next)
}

// holderOf returns the server that has an address's connections now. The plan names the heir of one that drains.
func (t *Takeover) holderOf(ip netip.Addr) ident.Incarnation {
	if holder := t.View.Addresses[ip].Holder; t.View.Live(holder) {
		return holder
	}
	return t.Plan.Holder(ip)
}

// followMoves reopens a waiting call's audio if one of its addresses has a new holder, since no owner would.
func (t *Takeover) followMoves(call callstore.Listed, before *cluster.View) {
	if slices.ContainsFunc(call.Summary.Addresses(), func(ip netip.Addr) bool { return t.View.Addresses[ip].Epoch != before.Addresses[ip].Epoch }) {
		t.reopen(call)
	}
}

// awaitedAt returns the addresses for whose holders a bid still waits. If one that is gone returns, those of its
// connections that may hold a call's message are reset.
func (t *Takeover) awaitedAt(b *pending) []netip.Addr {
	return slices.DeleteFunc(slices.Clone(b.awaited), func(ip netip.Addr) bool { return !t.View.Reachable(ip) })
}

func (t *Takeover) awaits(b *pending) bool { return slices.ContainsFunc(b.awaited, t.View.Reachable) }

// Delivered takes a holder's answer to AskDelivery.
func (t *Takeover) Delivered(answer peer.Delivery) {
	var answered []*pending
	for _, id := range answer.Calls {
		if b := t.undelivered[lostCall{answer.Lost, id}]; b != nil {
			b.awaited = slices.DeleteFunc(b.awaited, func(ip netip.Addr) bool { return ip == answer.IP })
			answered = append(answered, b)
		}
	}
	t.claimClear(answered)
}
