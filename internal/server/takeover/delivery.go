package takeover

import (
	"maps"
	"net/netip"
	"slices"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	"stayline/internal/cluster/peer"
	"stayline/internal/server/callstore"
	"stayline/internal/sip/txn"
)

// deliveryTime is how long claims wait for a holder that gives no answer. It outlasts a fetch of marks.
const deliveryTime = 4 * time.Second

type lostCall struct {
	owner ident.Incarnation
	id    ident.CallID
}

// pending is a bid that has yet to be made, with the call as it was listed.
type pending struct {
	Bid
	listed callstore.Listed
}

// claimDelivered claims each call once no connection holds a message of its lost owner's. Such a message cannot be
// withdrawn, and the end would otherwise obey it under the next epoch (journal/bug-old-request-follows-the-claim.md).
func (t *Takeover) claimDelivered(l *loss, bids []pending) {
	if t.do.AskDelivery != nil {
		for _, b := range bids {
			var ips []netip.Addr
			for _, end := range b.Was.Summary.Ends {
				ips = append(ips, end.Signal)
			}
			t.undelivered[lostCall{l.account.Lost, b.Was.ID}] = ips
		}
	}
	t.claimRound(l, bids)
}

// claimRound asks again each time, since a holder that is not ready gives no answer.
func (t *Takeover) claimRound(l *loss, bids []pending) {
	if len(bids) == 0 {
		return
	}
	asked := map[netip.Addr][]ident.CallID{}
	for _, b := range bids {
		for _, ip := range t.awaitedAt(l, b.Bid) {
			asked[ip] = append(asked[ip], b.Was.ID)
		}
	}
	for _, ip := range slices.SortedFunc(maps.Keys(asked), netip.Addr.Compare) {
		t.do.AskDelivery(t.Plan.Holder(ip), peer.Delivery{Lost: l.account.Lost, IP: ip, Calls: asked[ip]})
	}
	before := t.View
	t.Loop.After(claimAfter, func() {
		t.Loop.Hurry(func() {
			var ready []Bid
			var waiting []pending
			for _, b := range bids {
				if len(t.awaitedAt(l, b.Bid)) > 0 {
					t.followMoves(b.listed, before)
					waiting = append(waiting, b)
				} else {
					delete(t.undelivered, lostCall{l.account.Lost, b.Was.ID})
					ready = append(ready, b.Bid)
				}
			}
			t.do.Claim(ready)
			t.claimRound(l, waiting)
		})
	})
}

// followMoves reopens a waiting call's audio if one of its addresses has a new holder, since no owner would.
func (t *Takeover) followMoves(call callstore.Listed, before *cluster.View) {
	if slices.ContainsFunc(call.Summary.Addresses(), func(ip netip.Addr) bool { return t.View.Addresses[ip].Epoch != before.Addresses[ip].Epoch }) {
		t.reopen(call)
	}
}

// awaitedAt returns the addresses for whose holders a bid still waits. A call that another loss has silenced waits for none.
func (t *Takeover) awaitedAt(l *loss, b Bid) []netip.Addr {
	if t.Plan.NeedsNewAnchor(b.Was.Summary) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(t.undelivered[lostCall{l.account.Lost, b.Was.ID}]), func(ip netip.Addr) bool {
		return !t.View.Reachable(ip) || t.Now().Sub(txn.Latest(t.answeredAt[ip], l.account.ListedAt)) >= deliveryTime
	})
}

// Delivered takes a holder's answer to AskDelivery.
func (t *Takeover) Delivered(answer peer.Delivery) {
	t.answeredAt[answer.IP] = t.Now()
	for _, id := range answer.Calls {
		if key := (lostCall{answer.Lost, id}); t.undelivered[key] != nil {
			t.undelivered[key] = slices.DeleteFunc(t.undelivered[key], func(ip netip.Addr) bool { return ip == answer.IP })
		}
	}
}
