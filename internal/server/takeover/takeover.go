// Package takeover replaces a lost server, as one survivor sees it. It has no store, socket or call of its own:
// events come in as method calls, and effects go out through Effects.
//
//	event       what follows
//	Suspected   list this survivor's share of the server's calls, ahead of need; a site's, at their reports (listing.go)
//	Reported    fence the server in the root store and in the ledger, both at once (fencing.go)
//	NoteFences  open an account of the loss (losses.go)
//	Quiet       allow the holder to inherit addresses and, once the ledger has the fence too, allow Sweep
//	Sweep       reopen the audio of the share, then claim its calls; in the end, remove the server (sweep.go)
//	Delivered   allow the claim of calls whose ends have all that the lost server sent them (delivery.go)
//
// Package plan says who gets what. Conditional writes settle any disagreement between survivors.
package takeover

import (
	"net/netip"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/call"
	"stayline/internal/cluster"
	"stayline/internal/cluster/peer"
	"stayline/internal/ledger"
	"stayline/internal/server/callstore"
	"stayline/internal/server/part"
)

// Effects are all that a takeover does. Callbacks run later, on the loop.
type Effects struct {
	// List gives done nil if the store refuses.
	List func(share callstore.Share, done func(*callstore.Listing))
	// FenceRoot and FenceLedger fence a server in the two logs.
	FenceRoot   func(server cluster.Server)
	FenceLedger func(inc ident.Incarnation, done func(ledger.Fenced, error))
	// Fenced says that recent messages to the server may not have arrived.
	Fenced func(inc ident.Incarnation)
	// Reserve keeps new calls off anchors that are about to be reopened.
	Reserve func(anchors []netip.AddrPort)
	// Order passes an order to the holder of its address.
	Order func(order peer.ToHolder)
	Claim func(bids []Bid)
	// AskDelivery asks a holder for a call of Delivered. It is nil where there are no sockets.
	AskDelivery func(holder ident.Incarnation, question peer.Delivery)
	// Record stores this survivor's account of a takeover.
	Record func(account cluster.Takeover)
	// Remove takes a lost server out of the view.
	Remove func(server cluster.Server)
	// Revise, if set, adds to a listed call what its owner did and could not store.
	Revise func(*callstore.Listed)
}

// Bid asks for a call under the next epoch, if its ownership record is still at the serial given.
// It serves takeovers and handovers alike.
type Bid struct {
	Was     cluster.Owned
	Adopted call.Adopted
	// Paced says that no audio waits for the call's re-INVITEs, so that they can wait for their turn.
	Paced bool
	Done  func(won bool)
}

// Takeover is this server's part in replacing others.
type Takeover struct {
	*part.Env
	do Effects

	suspected map[ident.Incarnation]time.Time
	ahead     map[ident.Incarnation]*listAhead // The lists of the suspected.
	reported  map[ident.Incarnation]report     // The reported, until they are fenced.
	lost      map[ident.Incarnation]*loss      // The fenced, until they are removed.
	recent    []*loss                          // The last few, also after that.
	// final has the ledger's answer to the fence of each server in the view. That is nil while it is awaited.
	final map[ident.Incarnation]*ledger.Fenced
	// undelivered has the calls that wait to be claimed.
	undelivered map[lostCall]*pending
	// gathered are the bids that wait for the next write. gathering is set for a moment after each.
	gathered  []Bid
	gathering bool
}

// New returns a Takeover that knows of no loss until NoteFences.
func New(env *part.Env, effects Effects) *Takeover {
	return &Takeover{
		Env: env, do: effects,
		suspected: map[ident.Incarnation]time.Time{}, ahead: map[ident.Incarnation]*listAhead{}, reported: map[ident.Incarnation]report{}, lost: map[ident.Incarnation]*loss{},
		final: map[ident.Incarnation]*ledger.Fenced{}, undelivered: map[lostCall]*pending{},
	}
}
