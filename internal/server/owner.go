package server

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/base/ident"
	"stayline/internal/call"
	"stayline/internal/cluster/peer"
	"stayline/internal/sip/registrar"
	"stayline/internal/store"
)

const (
	// maxQueued bounds the messages and reports that wait for a call's save. Past it they are dropped, the reports first.
	maxQueued       = 64
	saveSoonTime    = 250 * time.Millisecond
	longestSaveWait = 5 * time.Second
	// locatedLife is how long the look-up that placed a call is taken for fresh. An INVITE can wait out an outage.
	locatedLife = 100 * time.Millisecond
)

// hosted is a call that this server runs.
type hosted struct {
	id      ident.CallID
	machine call.Machine
	// key, epoch and rev are those of the call's ownership record; they are unset until it is admitted.
	key     string
	epoch   ident.Epoch
	via     netip.Addr // Under which this server last saved it.
	rev     store.Revision
	invite  *peer.SIP  // Kept until the call is admitted.
	near    netip.Addr // Where its phone is, and so where a carrier's anchor goes best.
	planned bool       // This epoch came by handover.
	uses    []string   // The keys of the uses last saved.

	queue []call.Event
	// busy is set from the start of a step until its effects are carried out, which may wait for the store.
	busy    bool
	sentAt  time.Time // When they last were.
	saveDue bool
	heir    ident.Incarnation // The server to which the call is handed once it is idle.
	joining ident.CallID

	anchoring // anchors.go

	tickAt                   time.Time
	tick, saveSoon, joinWait timer
}

// timer is a cancellable callback; the zero value is stopped.
type timer struct{ cancel func() }

func (t *timer) running() bool { return t.cancel != nil }

func (t *timer) stop() {
	if t.running() {
		t.cancel()
		t.cancel = nil
	}
}

func (s *Server) start(t *timer, d time.Duration, f func()) {
	t.stop()
	t.cancel = s.cfg.Loop.After(d, func() {
		t.cancel = nil
		f()
	})
}

func (s *Server) host(c *hosted) *hosted {
	s.calls[c.id] = c
	callsOwned.Set(float64(len(s.calls)))
	return c
}

// drop forgets a call in silence. The messages that waited for it go to whoever owns it now.
func (s *Server) drop(c *hosted) {
	if s.runs(c) { // Otherwise it was a repeated INVITE, and the call itself has since been adopted.
		delete(s.calls, c.id)
	}
	callsOwned.Set(float64(len(s.calls)))
	for _, t := range []*timer{&c.tick, &c.saveSoon, &c.joinWait, &c.reinstall} {
		t.stop()
	}
	s.stopJoining(c)
	for _, event := range c.queue {
		switch event := event.(type) {
		case call.Received:
			s.lookUp(peer.ToOwner{Call: c.id, SIP: &peer.SIP{Message: event.Message, Flow: event.Flow, At: event.At, Late: event.Late}})
		case call.HangUp:
			s.lookUp(peer.ToOwner{Call: c.id, HangUp: true})
		}
	}
	c.queue = nil
}

func (s *Server) runs(c *hosted) bool { return s.calls[c.id] == c }

func (s *Server) sortedCalls() []*hosted {
	return slices.SortedFunc(maps.Values(s.calls), func(a, b *hosted) int { return cmp.Compare(a.id, b.id) })
}

// HangUp ends a call, wherever it runs.
func (s *Server) HangUp(id ident.CallID) { s.toOwner(peer.ToOwner{Call: id, HangUp: true}) }

func (s *Server) deliver(c *hosted, message peer.ToOwner) {
	switch {
	case message.Answer != nil:
		s.answered(c, *message.Answer)
	case len(c.queue) >= maxQueued || message.Report != nil && len(c.queue) >= maxQueued/2:
		dropped.WithLabelValues("call").Inc()
	case message.SIP != nil:
		s.deliverSIP(c, message)
	case message.Report != nil:
		s.reportFor(c, *message.Report)
	case message.FlowFailed != nil:
		s.tellMoves(c) // Or the end would seem to have been lost before the fault.
		s.feed(c, call.FlowFailed{Flow: *message.FlowFailed})
	case message.HangUp:
		s.feed(c, call.HangUp{})
	case message.YieldTo != 0:
		s.yield(c, message.YieldTo)
	}
}

func (s *Server) deliverSIP(c *hosted, message peer.ToOwner) {
	received := message.SIP
	feed := func() {
		s.trace(c, received)
		// A hang-up is dated by what the call knows of the fault. Other messages keep their place: one may show that its
		// end was there, which the call would doubt after the move.
		if tellsOfHangUp(received.Message) {
			s.tellMoves(c)
		}
		s.feed(c, call.Received{Message: received.Message, Flow: received.Flow, At: received.At, Late: received.Late})
	}
	switch {
	case c.machine.Claims(received.Message):
		feed()
	case !received.Rerouted:
		s.reroute(message, func() {
			if s.runs(c) {
				feed()
			} else { // The call ended or moved during the read.
				s.toOwner(message)
			}
		})
	}
}

func tellsOfHangUp(m sipgo.Message) bool {
	if response, ok := m.(*sipgo.Response); ok {
		return response.StatusCode == sipgo.StatusCallTransactionDoesNotExists
	}
	return m.CSeq().MethodName == sipgo.BYE
}

func (s *Server) trace(c *hosted, received *peer.SIP) {
	if s.cfg.Trace != nil {
		s.cfg.Trace(c.id, max(c.epoch, 1), received.Flow, false, received.Text())
	}
}

func (s *Server) feed(c *hosted, event call.Event) {
	if s.runs(c) {
		c.queue = append(c.queue, event)
		s.run(c)
	}
}

// run steps the call until it has nothing to do or waits for the store.
func (s *Server) run(c *hosted) {
	s.noticeStall()
	for s.runs(c) && !c.busy && !s.suspended() {
		switch {
		case len(c.queue) > 0:
			event := c.queue[0]
			c.queue = slices.Delete(c.queue, 0, 1)
			c.busy = true
			s.apply(step{c, c.machine.Step(s.env(c), event)})
		case c.heir != 0 && c.rev != 0 && !c.withholds():
			s.handOver(c)
		case c.saveDue && c.rev != 0:
			s.save(step{c, call.Effects{Save: true}})
		default:
			s.tryJoin(c)
			return
		}
	}
}

func (s *Server) env(c *hosted) *call.Env {
	return &call.Env{
		Now: s.now(), Node: s.cfg.Self.Name, Self: s.self, View: s.view, Directory: s.cfg.Directory(), Rand: s.cfg.Rand,
		Home: netip.AddrPortFrom(s.homeAddress(), s.cfg.SIPPort), Trunks: s.cfg.Trunks, SentAt: c.sentAt,
	}
}

// step is a call and the effects of its last step, none of which has been carried out.
type step struct {
	call    *hosted
	effects call.Effects
}

// apply is the one place that holds to "store first, then send".
func (s *Server) apply(st step) {
	if st.effects.Save || st.effects.Record != nil || st.effects.Done && st.call.rev != 0 {
		s.save(st)
		return
	}
	s.carryOut(st)
}

func (s *Server) carryOut(st step) {
	c, effects := st.call, st.effects
	if effects.Done {
		s.syncAnchors(c, nil)
	} else if c.rev != 0 {
		s.syncAnchors(c, c.machine.Anchors())
	}
	c.sentAt = s.now()
	for _, message := range effects.Send {
		s.sendToEnd(c, message)
	}
	if effects.Done {
		s.drop(c)
		return
	}
	s.ask(c, effects)
	if effects.SaveSoon {
		s.saveSoon(c)
	}
	s.schedule(c)
	c.busy = false
}

// ask starts the call's lookups and allocations.
func (s *Server) ask(c *hosted, effects call.Effects) {
	later := func(event call.Event) { s.cfg.Loop.Post(func() { s.feed(c, event) }) }
	for _, phone := range effects.Locate {
		if in := c.invite; in != nil && in.Located != nil && in.Located.Phone == phone && s.now().Sub(in.At) < locatedLife {
			later(call.Located{Phone: phone, Contacts: in.Located.Contacts})
			in.Located = nil
			continue
		}
		s.cfg.Locate(phone, func(contacts []registrar.Contact, err error) {
			later(call.Located{Phone: phone, Contacts: contacts, Err: err})
		})
	}
	for _, host := range effects.Resolve {
		s.cfg.Resolve(host, func(remotes []netip.AddrPort) { later(call.Resolved{Host: host, Remotes: remotes}) })
	}
	for _, allocation := range effects.Allocate {
		s.requestAnchor(c, allocation, allocationTries)
	}
	for _, anchor := range effects.Ask {
		s.toHolder(s.order(c, anchor.Addr(), peer.ToHolder{Ask: &anchor}))
	}
	if effects.Join != "" {
		s.startJoining(c, effects.Join)
	}
}

func (s *Server) order(c *hosted, ip netip.Addr, order peer.ToHolder) peer.ToHolder {
	order.Call, order.Owner, order.Epoch, order.IP = c.id, s.self, c.epoch, ip
	return order
}

func (s *Server) saveSoon(c *hosted) {
	if !c.saveSoon.running() {
		s.saveWhenIdle(c, s.now().Add(longestSaveWait))
	}
}

// saveWhenIdle waits again while the loop is behind: ends are waiting for the rest of its work, and not for this.
func (s *Server) saveWhenIdle(c *hosted, latest time.Time) {
	due := s.now().Add(saveSoonTime)
	s.start(&c.saveSoon, saveSoonTime, func() {
		if s.now().Sub(due) > saveSoonTime && s.now().Before(latest) {
			s.saveWhenIdle(c, latest)
			return
		}
		c.saveDue = true
		s.run(c)
	})
}

func (s *Server) schedule(c *hosted) {
	deadline := c.machine.Deadline()
	switch {
	case deadline.IsZero():
		c.tick.stop()
	case !c.tick.running() || !deadline.Equal(c.tickAt):
		c.tickAt = deadline
		s.start(&c.tick, deadline.Sub(s.now()), func() { s.feed(c, call.Tick{}) })
	}
}
