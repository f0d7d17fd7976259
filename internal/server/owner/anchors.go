package owner

import (
	"errors"
	"net/netip"
	"slices"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/base/loop"
	"stayline/internal/call"
	"stayline/internal/call/leg"
	"stayline/internal/call/path"
	"stayline/internal/cluster"
	"stayline/internal/cluster/peer"
	"stayline/internal/media"
)

const (
	// answerTime is how long an owner waits for a holder before it asks again.
	answerTime      = 300 * time.Millisecond
	allocationTries = 10
	askTries        = 3
	// After quickRepeats of an Install its holder is late rather than deaf, so the repeats slow down.
	quickRepeats = 5
)

var errNoAnswer = errors.New("no holder answered")

// anchoring is an owner's account of what it has asked of holders for one call.
type anchoring struct {
	anchors     []*anchor
	allocations []allocation
	// uninstalled are the anchors that holders have given it, and that it has not used yet.
	uninstalled []netip.AddrPort
	// addresses are those of the call's ends, each with the newest epoch that the call has been told of.
	addresses []watchedAddress
	// savedEnds are those of the last save, and so all that an heir would know of.
	savedEnds []cluster.End
	// moves wait for their turn to be told to the call.
	moves     []call.Moved
	reinstall loop.Timer
	repeats   int // Of the unanswered Installs, since the last new one.
}

type anchor struct {
	spec         media.Spec
	addressEpoch ident.Epoch // Of the holder that was last sent the spec; 0 if none was.
	ticket       uint64      // Of the Install that has no answer yet, else 0.
	rebridging   bool        // Its holder may still bridge it to a peer that spec no longer names.
	askAgain     loop.Timer  // It runs while a question to another server has no report.
	muting                   // muting.go
}

type allocation struct {
	ticket uint64
	leg    call.LegID
	needed bool              // full.go
	holder ident.Incarnation // The live one that was asked; 0 if the request waits for an heir.
	again  func()
	cancel func()
}

func (o *Owner) syncAnchors(c *hosted, specs []media.Spec) {
	specs = c.withFormer(specs)
	for _, a := range append(make([]*anchor, 0, 4), c.anchors...) {
		if !slices.ContainsFunc(specs, func(spec media.Spec) bool { return spec.Anchor == a.spec.Anchor }) {
			c.anchors = slices.DeleteFunc(c.anchors, func(other *anchor) bool { return other == a })
			o.Orders.RemoveAnchor(c.id, c.epoch, a.spec.Anchor)
			o.stopWithholding(c, a)
		}
	}
	for _, spec := range specs {
		spec.Call, spec.Epoch, spec.Owner, spec.Planned = c.id, c.epoch, o.Self, c.planned
		saved := slices.ContainsFunc(c.savedEnds, func(end cluster.End) bool { return end.Anchor == spec.Anchor })
		spec.Unsaved = !saved && !spec.Mute
		a := c.anchorAt(spec.Anchor)
		if a == nil {
			a = &anchor{}
			c.anchors = append(c.anchors, a)
			c.uninstalled = slices.DeleteFunc(c.uninstalled, func(at netip.AddrPort) bool { return at == spec.Anchor })
		}
		if a.spec != spec {
			a.noteOrder(spec)
			a.spec, a.addressEpoch = spec, 0
			o.install(c, a)
		}
	}
	o.tellMuted(c)
}

// freeUninstalled is for a call that leaves this server. If an heir finds one of them stored, it opens that anew.
func (o *Owner) freeUninstalled(c *hosted) {
	for _, at := range c.uninstalled {
		o.Orders.RemoveAnchor(c.id, c.epoch, at)
	}
	c.uninstalled = nil
}

func (c *hosted) anchorAt(at netip.AddrPort) *anchor {
	if i := slices.IndexFunc(c.anchors, func(a *anchor) bool { return a.spec.Anchor == at }); i >= 0 {
		return c.anchors[i]
	}
	return nil
}

// install leaves an anchor whose address is between holders to Repair. If a standby may be relaying it meanwhile, the order
// stays unanswered until then.
func (o *Owner) install(c *hosted, a *anchor) {
	address := o.View.Addresses[a.spec.Anchor.Addr()]
	if !o.View.Live(address.Holder) && len(o.View.Standbys[address.Holder].List) == 0 || !o.viewFor(c).Reachable(address.IP) {
		a.addressEpoch, a.ticket = 0, 0
		return
	}
	if a.ticket == 0 || a.addressEpoch != address.Epoch { // A slow holder's answer to an earlier copy counts.
		o.tickets++
		a.addressEpoch, a.ticket = address.Epoch, o.tickets
		c.hurryRepeats()
	}
	spec := a.spec
	o.Orders.Submit(o.order(c, address.IP, peer.ToHolder{Install: &spec, Ticket: a.ticket}))
	if a.ticket != 0 && !c.reinstall.Running() {
		c.reinstall.Start(o.Loop, answerTime<<min(c.repeats/quickRepeats, 2), func() {
			if c.repeats++; o.Outages.Suspended() {
				c.repeats = 0
			}
			o.reinstall(c, func(a *anchor) bool { return a.ticket != 0 })
			o.noteSlowMuting(c)
		})
	}
}

// hurryRepeats ends the backing off, for an order that is new.
func (c *hosted) hurryRepeats() {
	if c.repeats >= quickRepeats {
		c.reinstall.Stop()
	}
	c.repeats = 0
}

// reinstall works on a copy of the list, which a local holder's refusal can change at once.
func (o *Owner) reinstall(c *hosted, needed func(*anchor) bool) {
	for _, a := range slices.Clone(c.anchors) {
		if o.runs(c) && slices.Contains(c.anchors, a) && needed(a) {
			o.install(c, a)
		}
	}
	o.tellMuted(c)
}

// requestAnchor leaves a leg that asks again to the request that is under way.
func (o *Owner) requestAnchor(c *hosted, wanted call.Allocation) {
	if !slices.ContainsFunc(c.allocations, func(a allocation) bool { return a.leg == wanted.Leg }) {
		o.tickets++
		o.askHolder(c, wanted, o.tickets, allocationTries)
	}
}

// askHolder asks again until a holder answers: the first may be dead and not yet known to be. It may also be slow, so the
// answer to any of the tries counts.
func (o *Owner) askHolder(c *hosted, wanted call.Allocation, ticket uint64, tries int) {
	ip := wanted.Near
	suits := func(ip netip.Addr) bool {
		return ip.Is6() == wanted.IPv6 && o.Addresses.Lasting(ip) && o.viewFor(c).Reachable(ip)
	}
	if !suits(ip) && o.Addresses.Holds(c.near) {
		ip = c.near // Both anchors then go to one heir.
	}
	if !suits(ip) {
		ip = o.Addresses.Home(wanted.IPv6)
	}
	if better := o.anchorFor(wanted, ip); o.viewFor(c).Reachable(better) {
		ip = better
	}
	ip = o.withRoom(c, wanted, ip)
	asked := allocation{ticket: ticket, leg: wanted.Leg, needed: needs(wanted), again: func() {
		last, open := c.takeAllocation(ticket)
		if !open {
			return
		}
		if last.cancel(); tries > 1 && o.runs(c) {
			o.askHolder(c, wanted, ticket, tries-1)
		} else {
			o.feed(c, call.Anchored{Leg: wanted.Leg, Err: errNoAnswer})
		}
	}}
	if holder := o.View.Addresses[ip].Holder; o.View.Live(holder) {
		asked.holder = holder
	}
	asked.cancel = o.Loop.After(answerTime, asked.again)
	c.allocations = append(c.allocations, asked)
	if c.emergency && wanted.Leaves == leg.ForEmergencies {
		wanted.Leaves = leg.NoReserve
	}
	o.Orders.Submit(o.order(c, ip, peer.ToHolder{Allocate: &wanted.Leg, Leaves: wanted.Leaves, Ticket: ticket}))
}

func (c *hosted) takeAllocation(ticket uint64) (allocation, bool) {
	i := slices.IndexFunc(c.allocations, func(a allocation) bool { return a.ticket == ticket })
	if i < 0 {
		return allocation{}, false
	}
	taken := c.allocations[i]
	c.allocations = slices.Delete(c.allocations, i, i+1)
	return taken, true
}

func (o *Owner) answered(c *hosted, answer peer.Answer) {
	var refusal error
	if answer.Refusal != "" {
		refusal = errors.New(answer.Refusal)
	}
	if asked, ok := c.takeAllocation(answer.Ticket); ok {
		if asked.cancel(); refusal == nil && c.anchorAt(answer.Anchor) == nil {
			c.uninstalled = append(c.uninstalled, answer.Anchor)
		} else if refusal != nil && asked.needed {
			o.noteFull(asked.holder)
		}
		o.feed(c, call.Anchored{Leg: asked.leg, Anchor: answer.Anchor, Err: refusal})
	} else if l := c.findLane(func(l *lane) bool { return l.ticket == answer.Ticket }); l != nil {
		o.flushed(c, l)
	} else if c.delivery.answered(answer.Ticket) {
		o.handOverSoon(c)
	} else if a := c.anchorAt(answer.Anchor); a != nil && a.ticket == answer.Ticket {
		a.ticket, a.rebridging = 0, false
		o.tellMuted(c)
		if refusal != nil {
			o.Log.Warn("an anchor could not be opened", "call", c.id, "epoch", c.epoch, "anchor", answer.Anchor, "error", refusal)
			o.feed(c, call.AnchorLost{Anchor: answer.Anchor})
		}
	}
}

// askAnchor asks for a report, and again if another server gives none. After an outage a link gives up all that waits in
// it, and what the anchor has heard since then is lost with its holder unless it is reported.
func (o *Owner) askAnchor(c *hosted, at netip.AddrPort, tries int) {
	o.Orders.Submit(o.order(c, at.Addr(), peer.ToHolder{Ask: &at}))
	if a := c.anchorAt(at); a != nil && tries > 1 && !o.Addresses.Holds(at.Addr()) {
		a.askAgain.Start(o.Loop, o.Allow(answerTime, 1), func() {
			if o.runs(c) && c.anchorAt(at) == a {
				o.askAnchor(c, at, tries-1)
			}
		})
	}
}

// reportFor also removes an anchor whose Remove was lost.
func (o *Owner) reportFor(c *hosted, report media.Report) {
	if c.anchorAt(report.Anchor) == nil {
		if o.Orders.RemoveAnchor(c.id, c.epoch, report.Anchor); report.Heard { // It may still date the answer.
			o.feed(c, call.Reported{Report: report})
		}
		return
	}
	c.anchorAt(report.Anchor).askAgain.Stop()
	o.noteSilenced(c, c.anchorAt(report.Anchor), &report)
	if o.feed(c, call.Reported{Report: report}); report.Heard && c.missing() || report.Played != 0 {
		// Until it has saved that the end is back, the next heir would bill none of the outage. And a caller speaks after a beep.
		o.wake(c)
	}
}

func (o *Owner) home() path.Home {
	return path.Home{IPv4: netip.AddrPortFrom(o.Addresses.Home(false), o.SIPPort), IPv6: netip.AddrPortFrom(o.Addresses.Home(true), o.SIPPort)}
}
