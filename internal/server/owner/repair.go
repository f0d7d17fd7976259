package owner

import (
	"cmp"
	"net/netip"
	"slices"

	"stayline/internal/base/ident"
	"stayline/internal/call"
	"stayline/internal/cluster"
	"stayline/internal/cluster/peer"
	"stayline/internal/store"
)

type watchedAddress struct {
	ip      netip.Addr
	epoch   ident.Epoch
	leaving bool
}

// watchAddresses notes the epochs of addresses that the call has begun to use. A call that is taken over re-INVITEs
// its ends anyway, so it is not told when an address of the same fault gets its heir.
func (o *Owner) watchAddresses(c *hosted, summary cluster.CallSummary, adopted bool) {
	var watched []watchedAddress
	for _, ip := range summary.Addresses() {
		address := o.View.Addresses[ip]
		entry := watchedAddress{ip, address.Epoch, adopted && o.View.Leaving(ip)}
		if i := slices.IndexFunc(c.addresses, func(w watchedAddress) bool { return w.ip == ip }); i >= 0 {
			entry = c.addresses[i]
		} else if adopted && !c.planned && !o.View.Live(address.Holder) {
			entry.epoch++
		}
		watched = append(watched, entry)
	}
	c.addresses, c.savedEnds = watched, summary.Ends
}

// watchSince has a call that is handed over told of the faults that have moved its addresses since its last save.
func (o *Owner) watchSince(c *hosted, seen store.Revision) {
	for i, watched := range c.addresses {
		if address := o.View.Addresses[watched.ip]; !address.Planned && address.Epoch > 1 && address.Since() > seen {
			c.addresses[i].epoch = address.Epoch - 1
		}
	}
}

// Repair reopens the anchors on addresses that have a new holder, all of them before any re-INVITE.
func (o *Owner) Repair(before *cluster.View) {
	o.saveAfterRewrites(before)
	o.askBlocked(before)
	o.tellMissed(before)
	moved := movedAddresses(before, o.View)
	if len(moved) == 0 {
		return
	}
	gone := slices.DeleteFunc(slices.Clone(moved), func(ip netip.Addr) bool { return !o.View.Addresses[ip].Fixed || o.View.Reachable(ip) })
	var calls []*hosted
	for _, c := range o.calls {
		c.watchUnsaved(gone, before)
		if slices.ContainsFunc(moved, c.usesAddress) || slices.ContainsFunc(c.allocations, o.askedTheLost) || slices.ContainsFunc(c.lanes, o.awaitsTheLost) {
			calls = append(calls, c)
		}
	}
	slices.SortFunc(calls, func(a, b *hosted) int { return cmp.Compare(a.id, b.id) })
	for _, c := range calls {
		o.reinstall(c, func(a *anchor) bool { return a.addressEpoch != o.View.Addresses[a.spec.Anchor.Addr()].Epoch })
	}
	for _, c := range calls {
		o.stopAwaitingTheLost(c)
		o.noteMoves(c)
		for _, asked := range c.allocations {
			if o.askedTheLost(asked) {
				o.Loop.Post(asked.again)
			}
		}
	}
}

// askBlocked asks the anchors behind a link that has just been found blocked. Their reports have been lost, and their holder
// may be about to be replaced with all that it has heard.
func (o *Owner) askBlocked(before *cluster.View) {
	for _, server := range o.View.SortedServers() {
		if !o.View.Blocked(o.Self, server.Incarnation) || before.Blocked(o.Self, server.Incarnation) {
			continue
		}
		for _, c := range o.sortedCalls() {
			for _, a := range c.anchors {
				if at := a.spec.Anchor; o.View.Addresses[at.Addr()].Holder == server.Incarnation {
					o.Orders.Submit(o.order(c, at.Addr(), peer.ToHolder{Ask: &at}))
				}
			}
		}
	}
}

// saveAfterRewrites saves the calls on addresses that have been written anew under the same epoch, as an heir does after
// the fence has made it the holder. An end is local only to an address that is no newer than its call's last save.
func (o *Owner) saveAfterRewrites(before *cluster.View) {
	var rewritten []netip.Addr
	for ip, was := range before.Addresses {
		if address := o.View.Addresses[ip]; address.Rev > was.Rev && address.Epoch == was.Epoch {
			rewritten = append(rewritten, ip)
		}
	}
	if len(rewritten) == 0 {
		return
	}
	for _, c := range o.sortedCalls() {
		// A call that has yet to be told of the move, or to take its first step, is saved after that.
		if slices.ContainsFunc(rewritten, c.watches) && c.admitted() && len(c.moves) == 0 && !c.unstarted() {
			o.saveSoon(c)
		}
	}
}

// watchUnsaved adds those of the lost addresses to which an end has moved since the call's last save.
func (c *hosted) watchUnsaved(gone []netip.Addr, before *cluster.View) {
	if len(gone) == 0 {
		return
	}
	for _, ip := range c.machine.Summary().Addresses() {
		if slices.Contains(gone, ip) && !c.watches(ip) {
			c.addresses = append(c.addresses, watchedAddress{ip: ip, epoch: before.Addresses[ip].Epoch})
		}
	}
}

func (o *Owner) askedTheLost(a allocation) bool { return a.holder != 0 && !o.View.Live(a.holder) }

func (o *Owner) noteMoves(c *hosted) {
	for i, watched := range c.addresses {
		address, known := o.View.Addresses[watched.ip]
		if address.Fixed && !o.View.Live(address.Holder) { // It is gone already, and its ends gain nothing from its heir.
			address.Epoch, address.Planned = address.Epoch+1, false
		}
		if address.Epoch > watched.epoch || !known && watched.epoch > 0 {
			c.addresses[i].epoch = address.Epoch
			// A move that the view skipped over counts as a fault.
			event := call.Moved{IP: watched.ip, Planned: address.Planned && address.Epoch == watched.epoch+1}
			if event.Planned {
				event.LastAlive = address.Handover.At
			}
			o.Loop.Post(func() { o.moved(c, event) })
		} else if o.View.Leaving(watched.ip) && !watched.leaving && !o.Draining() {
			c.addresses[i].leaving = true
			o.Loop.Post(func() { o.moved(c, call.Moved{IP: watched.ip, Planned: true}) })
		}
	}
}

func (o *Owner) moved(c *hosted, event call.Moved) {
	if lastAlive, lost := o.Takeover.LastAlive(event.IP); lost && !event.Planned {
		if o.Takeover.AwaitList(event.IP, func() { o.moved(c, event) }) {
			return
		}
		event.LastAlive, event.Back, event.LentAt = lastAlive, o.Now(), o.Takeover.LentAt(event.IP)
		event.RelayedUntil = o.relayedWithoutBreak(lastAlive, o.Takeover.RelayedUntil(event.IP))
	}
	c.moves = append(c.moves, event)
	summary := c.machine.Summary()
	// A call that is being set up may have lost a message with the address, and one that is leaving cannot wait.
	if event.Planned || o.Plan.NeedsNewAnchor(summary) || !summary.Answered || c.heir != 0 || o.joins[c.id] != nil {
		o.tellMoves(c)
	} else {
		o.pacer.afterAudio(func() { o.tellMoves(c) })
	}
}

// tellMoves saves the call too, which is what makes an end local to its address's new holder.
func (o *Owner) tellMoves(c *hosted) {
	moves := c.moves
	c.moves = nil
	for _, event := range moves {
		if o.runs(c) {
			o.saveSoon(c)
			o.feed(c, event)
		}
	}
}

func movedAddresses(before, after *cluster.View) (moved []netip.Addr) {
	for ip, address := range before.Addresses {
		if after.Addresses[ip].Epoch != address.Epoch || after.Leaving(ip) != before.Leaving(ip) || after.Reachable(ip) != before.Reachable(ip) {
			moved = append(moved, ip)
		}
	}
	for ip := range after.Addresses { // An anchor may be on an address that its holder's view showed first.
		if _, known := before.Addresses[ip]; !known {
			moved = append(moved, ip)
		}
	}
	return moved
}

func (c *hosted) watches(ip netip.Addr) bool {
	return slices.ContainsFunc(c.addresses, func(w watchedAddress) bool { return w.ip == ip })
}

func (c *hosted) usesAddress(ip netip.Addr) bool {
	return c.watches(ip) || slices.ContainsFunc(c.anchors, func(a *anchor) bool { return a.spec.Anchor.Addr() == ip })
}
