package server

import (
	"cmp"
	"errors"
	"net/netip"
	"slices"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/call"
	"stayline/internal/cluster"
	"stayline/internal/cluster/peer"
	"stayline/internal/media"
)

const (
	// answerTime is how long an owner waits for a holder before it asks again.
	answerTime      = 300 * time.Millisecond
	allocationTries = 10
)

var errNoAnswer = errors.New("no holder answered")

// anchoring is an owner's account of what it has asked of holders for one call.
type anchoring struct {
	anchors     []*anchor
	allocations []allocation
	// addresses are those of the call's ends, each with the newest epoch that the call has been told of.
	addresses []watchedAddress
	// moves wait for their turn to be told to the call.
	moves     []call.Moved
	reinstall timer
}

type anchor struct {
	spec         media.Spec
	addressEpoch ident.Epoch // Of the holder that was last sent the spec; 0 if none was.
	ticket       uint64      // Of the Install that has no answer yet, else 0.
	muting                   // telling.go
}

type allocation struct {
	ticket uint64
	leg    call.LegID
	holder ident.Incarnation // The live one that was asked; 0 if the request waits for an heir.
	again  func()
	cancel func()
}

type watchedAddress struct {
	ip      netip.Addr
	epoch   ident.Epoch
	leaving bool
}

func (s *Server) syncAnchors(c *hosted, specs []media.Spec) {
	specs = c.withFormer(specs)
	for _, a := range slices.Clone(c.anchors) {
		if !slices.ContainsFunc(specs, func(spec media.Spec) bool { return spec.Anchor == a.spec.Anchor }) {
			c.anchors = slices.DeleteFunc(c.anchors, func(other *anchor) bool { return other == a })
			s.removeAnchor(c.id, c.epoch, a.spec.Anchor)
			s.stopWithholding(c, a)
		}
	}
	for _, spec := range specs {
		spec.Call, spec.Epoch, spec.Owner, spec.Planned = c.id, c.epoch, s.self, c.planned
		a := c.anchorAt(spec.Anchor)
		if a == nil {
			a = &anchor{}
			c.anchors = append(c.anchors, a)
		}
		if a.spec != spec {
			a.noteOrder(spec)
			a.spec, a.addressEpoch = spec, 0
			s.install(c, a)
		}
	}
	s.tellMuted(c)
}

func (c *hosted) anchorAt(at netip.AddrPort) *anchor {
	if i := slices.IndexFunc(c.anchors, func(a *anchor) bool { return a.spec.Anchor == at }); i >= 0 {
		return c.anchors[i]
	}
	return nil
}

// install leaves an anchor whose address is between holders to repairCalls.
func (s *Server) install(c *hosted, a *anchor) {
	address := s.view.Addresses[a.spec.Anchor.Addr()]
	if !s.view.Live(address.Holder) || !s.view.Reachable(address.IP) {
		a.addressEpoch, a.ticket = 0, 0
		return
	}
	if a.ticket == 0 || a.addressEpoch != address.Epoch { // A slow holder's answer to an earlier copy counts.
		s.tickets++
		a.addressEpoch, a.ticket = address.Epoch, s.tickets
	}
	spec := a.spec
	s.toHolder(s.order(c, address.IP, peer.ToHolder{Install: &spec, Ticket: a.ticket}))
	if a.ticket != 0 && !c.reinstall.running() {
		s.start(&c.reinstall, answerTime, func() {
			s.reinstall(c, func(a *anchor) bool { return a.ticket != 0 })
			s.loseHope(c)
		})
	}
}

// reinstall works on a copy of the list, which a local holder's refusal can change at once.
func (s *Server) reinstall(c *hosted, needed func(*anchor) bool) {
	for _, a := range slices.Clone(c.anchors) {
		if s.runs(c) && slices.Contains(c.anchors, a) && needed(a) {
			s.install(c, a)
		}
	}
	s.tellMuted(c)
}

func (s *Server) removeAnchor(id ident.CallID, epoch ident.Epoch, at netip.AddrPort) {
	if s.view.Reachable(at.Addr()) {
		s.toHolder(peer.ToHolder{Call: id, Owner: s.self, Epoch: epoch, IP: at.Addr(), Remove: &at})
	}
}

// requestAnchor asks again until a holder answers: the first may be dead and not yet known to be.
func (s *Server) requestAnchor(c *hosted, wanted call.Allocation, tries int) {
	ip := wanted.Near
	if !s.lasting(ip) && s.holds(c.near) {
		ip = c.near // Both anchors then go to one heir.
	}
	if !s.lasting(ip) {
		ip = s.homeAddress()
	}
	s.tickets++
	ticket := s.tickets
	asked := allocation{ticket: ticket, leg: wanted.Leg, again: func() {
		if _, open := c.takeAllocation(ticket); !open {
			return
		}
		if tries > 1 && s.runs(c) {
			s.requestAnchor(c, wanted, tries-1)
		} else {
			s.feed(c, call.Anchored{Leg: wanted.Leg, Err: errNoAnswer})
		}
	}}
	if holder := s.view.Addresses[ip].Holder; s.view.Live(holder) {
		asked.holder = holder
	}
	asked.cancel = s.cfg.Loop.After(answerTime, asked.again)
	c.allocations = append(c.allocations, asked)
	s.toHolder(s.order(c, ip, peer.ToHolder{Allocate: &wanted.Leg, Ticket: ticket}))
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

func (s *Server) answered(c *hosted, answer peer.Answer) {
	var refusal error
	if answer.Refusal != "" {
		refusal = errors.New(answer.Refusal)
	}
	if asked, ok := c.takeAllocation(answer.Ticket); ok {
		asked.cancel()
		s.feed(c, call.Anchored{Leg: asked.leg, Anchor: answer.Anchor, Err: refusal})
	} else if a := c.anchorAt(answer.Anchor); a != nil && a.ticket == answer.Ticket {
		a.ticket = 0
		s.tellMuted(c)
		if refusal != nil {
			s.cfg.Log.Warn("an anchor could not be opened", "call", c.id, "epoch", c.epoch, "anchor", answer.Anchor, "error", refusal)
			s.feed(c, call.AnchorLost{Anchor: answer.Anchor})
		}
	}
}

// reportFor also removes an anchor whose Remove was lost.
func (s *Server) reportFor(c *hosted, report media.Report) {
	if c.anchorAt(report.Anchor) == nil {
		s.removeAnchor(c.id, c.epoch, report.Anchor)
		return
	}
	s.feed(c, call.Reported{Report: report})
}

// watchAddresses notes the epochs of addresses that the call has begun to use. An adopted call re-INVITEs
// its ends anyway, so it is not told when an address of the same fault gets its heir.
func (s *Server) watchAddresses(c *hosted, summary cluster.CallSummary, adopted bool) {
	var watched []watchedAddress
	for _, ip := range summary.Addresses() {
		address := s.view.Addresses[ip]
		entry := watchedAddress{ip, address.Epoch, adopted && s.view.Leaving(ip)}
		if i := slices.IndexFunc(c.addresses, func(w watchedAddress) bool { return w.ip == ip }); i >= 0 {
			entry = c.addresses[i]
		} else if adopted && !s.view.Live(address.Holder) {
			entry.epoch++
		}
		watched = append(watched, entry)
	}
	c.addresses = watched
}

// repairCalls reopens the anchors on addresses that have a new holder, all of them before any re-INVITE.
func (s *Server) repairCalls(before *cluster.View) {
	moved := movedAddresses(before, s.view)
	if len(moved) == 0 {
		return
	}
	gone := slices.DeleteFunc(slices.Clone(moved), func(ip netip.Addr) bool { return !s.view.Addresses[ip].Fixed || s.view.Reachable(ip) })
	var calls []*hosted
	for _, c := range s.calls {
		c.watchUnsaved(gone, before)
		if slices.ContainsFunc(moved, c.usesAddress) || slices.ContainsFunc(c.allocations, s.askedTheLost) {
			calls = append(calls, c)
		}
	}
	slices.SortFunc(calls, func(a, b *hosted) int { return cmp.Compare(a.id, b.id) })
	for _, c := range calls {
		s.reinstall(c, func(a *anchor) bool { return a.addressEpoch != s.view.Addresses[a.spec.Anchor.Addr()].Epoch })
	}
	for _, c := range calls {
		s.noteMoves(c)
		for _, asked := range c.allocations {
			if s.askedTheLost(asked) {
				s.cfg.Loop.Post(asked.again)
			}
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

func (s *Server) askedTheLost(a allocation) bool { return a.holder != 0 && !s.view.Live(a.holder) }

func (s *Server) noteMoves(c *hosted) {
	for i, watched := range c.addresses {
		address, known := s.view.Addresses[watched.ip]
		if address.Fixed && !s.view.Live(address.Holder) { // It is gone already, and its ends gain nothing from its heir.
			address.Epoch, address.Planned = address.Epoch+1, false
		}
		if address.Epoch > watched.epoch || !known && watched.epoch > 0 {
			c.addresses[i].epoch = address.Epoch
			// A move that the view skipped over counts as a fault.
			planned := address.Planned && address.Epoch == watched.epoch+1
			s.cfg.Loop.Post(func() { s.moved(c, call.Moved{IP: watched.ip, Planned: planned}) })
		} else if s.view.Leaving(watched.ip) && !watched.leaving && !s.draining() {
			c.addresses[i].leaving = true
			s.cfg.Loop.Post(func() { s.moved(c, call.Moved{IP: watched.ip, Planned: true}) })
		}
	}
}

func (s *Server) moved(c *hosted, event call.Moved) {
	if l := s.lossAt(event.IP); l != nil && !event.Planned {
		if l.account.ListedAt.IsZero() { // The list, asked for with the address, says when its holder was last alive.
			l.unlisted = append(l.unlisted, func() { s.moved(c, event) })
			return
		}
		event.LastAlive, event.Back = l.lastAlive, s.now()
	}
	c.moves = append(c.moves, event)
	summary := c.machine.Summary()
	// A call that is being set up may have lost a message with the address, and one that is leaving cannot wait.
	if event.Planned || s.needsNewAnchor(summary) || !summary.Answered || c.heir != 0 || s.joins[c.id] != nil {
		s.tellMoves(c)
	} else {
		s.afterAudio(func() { s.tellMoves(c) })
	}
}

// tellMoves saves the call too, which is what makes an end local to its address's new holder.
func (s *Server) tellMoves(c *hosted) {
	moves := c.moves
	c.moves = nil
	for _, event := range moves {
		if s.runs(c) {
			s.saveSoon(c)
			s.feed(c, event)
		}
	}
}

// needsNewAnchor reports whether an end is silent until a re-INVITE has moved it.
func (s *Server) needsNewAnchor(summary cluster.CallSummary) bool {
	return slices.ContainsFunc(summary.Ends, func(end cluster.End) bool { return end.Anchor.IsValid() && !s.view.Reachable(end.Anchor.Addr()) })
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
