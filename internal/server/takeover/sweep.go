package takeover

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/call"
	"stayline/internal/cluster"
	"stayline/internal/cluster/peer"
	"stayline/internal/media"
	"stayline/internal/server/callstore"
	"stayline/internal/server/plan"
)

const (
	// claimAfter leaves the loop to the addresses' writes and the anchors, which the audio waits for.
	claimAfter = 40 * time.Millisecond
	// After claimBy the claims go ahead of all that still waits, which on a starved server takes seconds.
	claimBy = 250 * time.Millisecond
	// claimEvery is the least time between a survivor's writes of claims.
	claimEvery = 5 * time.Millisecond
	// A lost server's calls are listed again until none is left, in case an adopter dies or plans otherwise.
	sweepEvery = 100 * time.Millisecond
	// What is left after strayTime may be filed under an address that is in nobody's share, so the coordinator lists it all.
	strayTime = 2 * time.Second
)

// Sweep takes what is due of the calls of each server that is quiet and fenced in both logs.
func (t *Takeover) Sweep() {
	for _, inc := range slices.Sorted(maps.Keys(t.lost)) {
		l := t.lost[inc]
		if !t.IsQuiet(inc) {
			continue
		}
		if t.fenceLedger(inc); t.final[inc] == nil || l.listing || t.listingAhead(inc) {
			continue
		}
		if ahead := t.takeListAhead(inc); ahead != nil {
			l.taken = &ahead.share
			t.takeShare(l, ahead.found)
		}
		// Another fence calls for a list only if it has added to this server's share.
		if share := t.planOfLosses().Share(t.Self, inc); l.taken == nil || !l.taken.Covers(share) || len(l.inheriting) == 0 && !l.resweep.Running() {
			t.list(l, share)
		}
	}
}

// Resweep has the next Sweep reopen every share again. It follows an outage of this server: the orders may have met
// the gate, and nobody answers those.
func (t *Takeover) Resweep() {
	for _, l := range t.lost {
		l.taken = nil
	}
}

func (t *Takeover) list(l *loss, share plan.Share) {
	l.listing, l.taken = true, &share
	query := t.query(l.account.Lost, share)
	query.All = t.Plan.Coordinator(l.account.Lost) == t.Self && t.Now().Sub(l.account.QuietAt) > strayTime
	t.do.List(query, func(found *callstore.Listing) {
		l.listing = false
		t.takeShare(l, found)
		t.Sweep()
	})
}

// takeShare reopens the audio of all of this server's share before it claims any. The calls whose audio waits for
// a message are claimed first, and the others a moment later.
func (t *Takeover) takeShare(l *loss, found *callstore.Listing) {
	l.resweep.Start(t.Loop, sweepEvery, t.Reconcile)
	if found == nil {
		return
	}
	t.listed(l)
	if found.NoneLeft && t.Plan.Coordinator(l.account.Lost) == t.Self {
		t.remove(l.account.Lost)
	}
	if !found.LastAlive.IsZero() {
		l.lastAlive = l.stoppedAt(found.LastAlive, t.QuickWrite())
	}
	now := t.planOfLosses()
	share := slices.DeleteFunc(found.Calls, func(o callstore.Listed) bool { return now.Adopter(o.Owned) != t.Self })
	// What it leaves to others now would have to be listed again.
	if mine := now.Share(t.Self, l.account.Lost); l.taken != nil && l.taken.Covers(mine) {
		l.taken = &mine
	}
	// A standby may lack what was saved last, and a call that rings may have been answered since.
	slices.SortStableFunc(share, func(a, b callstore.Listed) int { return b.Summary.SavedAt.Compare(a.Summary.SavedAt) })
	for i := range share {
		if t.do.Revise != nil {
			t.do.Revise(&share[i])
		}
		t.reopen(share[i])
	}
	var bids []*pending
	for _, o := range share {
		if l.inheriting[o.ID] {
			continue
		}
		b := t.inherit(l, o.Owned)
		b.Paced = !o.Summary.Answered || !t.Plan.NeedsNewAnchor(o.Summary) && !slices.ContainsFunc(o.Anchors, undescribed)
		bids = append(bids, &pending{Bid: b, listed: o})
	}
	t.claimDelivered(l, bids)
}

// undescribed reports whether an anchor's end has yet to say where its audio is, as in the ACK to a late offer.
func undescribed(spec media.Spec) bool { return !spec.Remote.IsValid() }

// inherit counts a lost server's call as this server's until the bid for it is settled.
func (t *Takeover) inherit(l *loss, owned cluster.Owned) Bid {
	l.inheriting[owned.ID] = true
	adopted := call.Adopted{LastAlive: cmp.Or(owned.LastAlive, l.lastAlive, owned.Summary.StartedAt), Back: t.Now()}
	if owned.LastAlive.IsZero() { // Otherwise it never ran the call, and an earlier loss counts.
		adopted.RelayedUntil, adopted.LentAt = l.relayedUntil, t.LentAt(owned.Summary.Addresses()...)
	}
	return Bid{Was: owned, Adopted: adopted, Done: func(won bool) {
		if won && !owned.Summary.Ended {
			l.account.Calls++
			l.account.ClaimedAt = t.Now()
		}
		if delete(l.inheriting, owned.ID); len(l.inheriting) == 0 {
			l.resweep.Start(t.Loop, sweepEvery, t.Reconcile)
		}
	}}
}

// reopen starts a lost server's call's audio again before the call is claimed, exactly as last saved: its owner is
// quiet and can save nothing more. Every anchor gets the epoch that the claim will bring, whoever wins it, so that
// the claim changes nothing for the audio. The orders bear the old epoch, and so give way to the winner's.
func (t *Takeover) reopen(owned callstore.Listed) {
	for _, end := range owned.Summary.Ends {
		if ip := end.Anchor.Addr(); t.Plan.Holder(ip) == t.Self && t.View.Reachable(ip) {
			t.do.Reserve([]netip.AddrPort{end.Anchor})
		}
	}
	for _, spec := range owned.Anchors {
		if ip := spec.Anchor.Addr(); t.View.Reachable(ip) {
			spec.Call, spec.Epoch, spec.Owner, spec.Unclaimed = owned.ID, owned.Epoch+1, owned.Owner, true
			t.do.Order(peer.ToHolder{Call: owned.ID, Owner: t.Self, Epoch: owned.Epoch, IP: ip, Install: &spec})
		}
	}
}

// remove takes a lost server out of the view once it has nothing left.
func (t *Takeover) remove(inc ident.Incarnation) {
	server, listed := t.View.Servers[inc]
	if listed && !slices.ContainsFunc(t.View.SortedAddresses(), func(a cluster.Address) bool { return a.Holder == inc || a.From == inc }) {
		t.do.Remove(server)
	}
}
