package owner

import (
	"cmp"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/call"
	"stayline/internal/cluster"
	"stayline/internal/cluster/peer"
	"stayline/internal/server/part"
	"stayline/internal/server/takeover"
)

// offerTime is how long an offered call may stay unclaimed before its last owner claims it back.
const offerTime = 500 * time.Millisecond

// HandOver begins to pass up to n calls to the servers that the plan names. One that waits for a holder takes no other's turn.
func (o *Owner) HandOver(n int) {
	for _, c := range o.sortedCalls() {
		if !c.delivery.askAgain.Running() {
			if n--; n < 0 {
				return
			}
		}
		if c.admitted() {
			o.yield(c, o.Plan.Adopter(o.owned(c, c.machine.Summary())))
		}
	}
}

// Empty reports whether the server runs no call, each that it offered has been claimed, and the ledger has every record.
func (o *Owner) Empty() bool { return len(o.calls)+o.offers == 0 && !o.Store.OwesAny() }

func (o *Owner) yield(c *hosted, heir ident.Incarnation) {
	o.tellMoves(c)
	// Of two calls that each ask for the other, one has to stay.
	if heir != o.Self && (c.joining == nil || o.Draining() || heir < o.Self) {
		c.heir, c.yieldedAt = heir, cmp.Or(c.yieldedAt, o.Now())
		o.wake(c)
		o.run(c)
	}
}

// handOver saves the call and stops running it. From there it is a takeover with the anchors still open:
// the heir claims the call, and whoever claims first wins.
func (o *Owner) handOver(c *hosted) {
	began := o.Now()
	c.offered = true
	c.machine.Offer()
	last := c.outcome(call.Effects{Save: true}, o.View.Level)
	last.help = false // Only the ledger can let another server have it.
	o.commit([]step{last}, func(_ step, owned cluster.Owned) {
		o.drop(c)
		o.offers++
		owned.LastAlive = began
		offer := peer.Offer{Call: owned}
		o.SendPeer(c.heir, peer.Message{Offer: &offer})
		o.Loop.After(o.Allow(offerTime, 1+part.WriteTrips), func() {
			o.claim(takeover.Bid{Was: owned, Adopted: call.Adopted{Planned: true, LastAlive: began}, Done: func(bool) { o.offers-- }})
		})
	})
}

// Offered claims a call that another server has stopped running.
func (o *Owner) Offered(offer peer.Offer) {
	o.claim(takeover.Bid{Was: offer.Call, Adopted: call.Adopted{Planned: true, LastAlive: offer.Call.LastAlive}, Done: func(bool) {}})
}
