package owner

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/call"
	"stayline/internal/call/liveness"
	"stayline/internal/cluster"
	"stayline/internal/server/callstore"
	"stayline/internal/server/takeover"
)

// An owner that is fenced within repairTime of an address's move may not have sent the re-INVITEs for that move.
const repairTime = 3 * time.Second

// Claim bids for the calls together. Submitted one by one, the first would leave alone, and the rest would wait for it
// and then behind the writes that other servers' re-INVITEs cause.
func (o *Owner) Claim(bids []takeover.Bid) {
	for some := range slices.Chunk(bids, callstore.MaxClaims) {
		o.claim(some...)
	}
}

// pendingClaim is a call's claim that the ledger has yet to answer.
type pendingClaim struct {
	serial ident.Serial  // The highest that has been bid for.
	next   *takeover.Bid // It is placed after the answer.
}

// follow keeps a bid for a later version of the call. The pending claim cannot win that, and nobody repeats an offer.
func (p *pendingClaim) follow(b takeover.Bid) {
	if b.Was.Serial <= p.serial {
		b.Done(false)
		return
	}
	if p.next != nil {
		p.next.Done(false)
	}
	p.serial, p.next = b.Was.Serial, &b
}

// endClaim forgets the call's pending claim. The bid that waited for it is placed once its outcome has been dealt with.
func (o *Owner) endClaim(id ident.CallID) {
	if next := o.claiming[id].next; next != nil {
		o.Loop.Post(func() { o.claim(*next) })
	}
	delete(o.claiming, id)
}

// claim takes and reads the calls in one command.
func (o *Owner) claim(bids ...takeover.Bid) {
	var (
		placed []takeover.Bid
		claims []callstore.Claim
		calls  []*hosted
	)
	for _, b := range bids {
		if pending := o.claiming[b.Was.ID]; pending != nil {
			pending.follow(b)
			continue
		}
		o.claiming[b.Was.ID] = &pendingClaim{serial: b.Was.Serial}
		c, claim := o.prepareClaim(&b)
		placed, claims, calls = append(placed, b), append(claims, claim), append(calls, c)
	}
	if len(placed) == 0 {
		return
	}
	o.Store.Claim(claims, func(outcomes []callstore.Claimed, err error) {
		for i, b := range placed {
			o.Loop.Progress()
			o.endClaim(b.Was.ID)
			if outcomes[i].Won {
				o.adopt(calls[i], outcomes[i], claims[i].Owned, b)
			} else if err != nil {
				o.lookForOrphan(b.Was.ID)
			}
			b.Done(outcomes[i].Won)
		}
	})
}

// prepareClaim completes a bid's event, and returns the call as it will be hosted and as it will be stored.
func (o *Owner) prepareClaim(b *takeover.Bid) (*hosted, callstore.Claim) {
	was, owned := b.Was, b.Was
	if owned.Offered = false; !b.Adopted.Planned {
		b.Adopted.LastAlive = o.lastWorked(b.Adopted.LastAlive, was.Summary.SavedAt)
		b.Adopted.RelayedUntil = o.relayedWithoutBreak(b.Adopted.LastAlive, b.Adopted.RelayedUntil)
		b.Adopted.Lapses = o.Takeover.Lapses(was.Summary.Addresses())
	}
	owned.Owner, owned.Epoch, owned.LastAlive = o.Self, was.Epoch+1, b.Adopted.LastAlive
	b.Adopted.Epoch, b.Adopted.Local = owned.Epoch, o.local(was)
	owned.Via = o.Plan.Via(owned)
	c := &hosted{id: owned.ID, epoch: owned.Epoch, planned: b.Adopted.Planned}
	if o.watchAddresses(c, owned.Summary, true); c.planned {
		o.watchSince(c, was.Seen)
	}
	return c, callstore.Claim{Was: was, Owned: owned}
}

// local lists the call's addresses whose ends need no re-INVITE from this server. A save that followed an address's
// move does not prove that its end was told: the write may have been on its way, or the owner lost just after it.
func (o *Owner) local(was cluster.Owned) []netip.Addr {
	fencedAt := cmp.Or(o.Takeover.FencedAt(was.Owner), o.Now())
	return slices.DeleteFunc(o.Plan.Local(was, o.Self), func(ip netip.Addr) bool {
		return !o.View.Addresses[ip].Planned && fencedAt.Sub(o.Addresses.InheritedAt(ip)) < repairTime
	})
}

// adopt takes a call whose claim was won.
func (o *Owner) adopt(c *hosted, claimed callstore.Claimed, owned cluster.Owned, b takeover.Bid) {
	c.stored, c.breakage = claimed.Version, breakage{value: claimed.Value, summary: b.Was.Summary, adopted: new(b.Adopted)}
	if err := claimed.Err; err != nil {
		o.Log.Error("a claimed call is unreadable", "call", c.id, "epoch", c.epoch, "error", err)
		o.writeOff(c, func() {})
		return
	}
	if o.guard(c, claimed.Machine); suspect(b.Was) {
		b.Paced = false
		o.try(c, owned, func() { o.startAdopted(c, b) })
		return
	}
	o.startAdopted(c, b)
}

// startAdopted starts the audio at once, and leaves the signalling until every claimed call has its audio. A paced call then
// waits for its turn, or for a message from an end.
func (o *Owner) startAdopted(c *hosted, b takeover.Bid) {
	if duplicate := o.calls[c.id]; duplicate != nil { // Its INVITE was repeated to this server, and is not admitted.
		o.dropDuplicate(duplicate)
	}
	c.busy, c.queue = true, []call.Event{b.Adopted}
	c.delivery.anywhere = o.View.WritesUnlisted(b.Was.Summary)
	waitedFrom := b.Adopted.Back
	if b.Adopted.Planned {
		waitedFrom = b.Adopted.LastAlive
	}
	for _, outage := range o.outages {
		if !waitedFrom.IsZero() && outage.Until.After(waitedFrom) { // The claim or the handover has waited through it.
			c.queue = append(c.queue, outage)
		}
	}
	toldUntil := b.Adopted.LastAlive
	if b.Adopted.Planned { // Word may have been on its way to the last owner.
		toldUntil = cmp.Or(toldUntil, o.Now()).Add(-liveness.Precision)
	}
	for _, event := range o.unreached {
		if event.Until.After(toldUntil) && slices.ContainsFunc(event.IPs, c.watches) {
			c.queue = append(c.queue, event)
		}
	}
	if c.epoch >= ident.MaxEpoch {
		c.queue = append(c.queue, call.HangUp{})
	}
	o.host(c)
	o.Routes.Learn(c.id, o.Self, c.epoch)
	o.syncAnchors(c, c.machine.Anchors())
	o.noteMoves(c)
	o.Log.Debug("call claimed", "call", c.id, "epoch", c.epoch, "planned", c.planned)
	if b.Paced && !c.machine.AwaitsAnswer() {
		o.pacer.afterAudio(func() { o.wake(c) })
	} else {
		o.wake(c)
	}
	o.Router.Arrived(c.id)
	if b.Adopted.Planned {
		callsClaimed.WithLabelValues("handover").Inc()
	} else {
		callsClaimed.WithLabelValues("takeover").Inc()
	}
}

// unstarted reports whether the call has been claimed and is held back from its first step.
func (c *hosted) unstarted() bool {
	if !c.busy || len(c.queue) == 0 {
		return false
	}
	_, adopted := c.queue[0].(call.Adopted)
	return adopted
}

// missing reports whether the call is unstarted, and was without an owner for so long that its ends may have gone.
func (c *hosted) missing() bool {
	if !c.unstarted() {
		return false
	}
	adopted := c.queue[0].(call.Adopted)
	return adopted.Back.Sub(adopted.LastAlive) > liveness.LongOutage
}

// wake lets a claimed call take its first step, once the loop has adopted the rest.
func (o *Owner) wake(c *hosted) {
	if !c.unstarted() {
		return
	}
	o.Loop.Post(func() {
		if c.unstarted() && o.runs(c) {
			c.busy = false
			o.saveSoon(c)
			o.run(c)
		}
	})
}
