package lamps

import (
	"maps"
	"slices"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/base/loop"
	"stayline/internal/cluster"
)

const (
	heartbeatEvery = 500 * time.Millisecond
	// patience is how long a server may leave a watch unanswered, or send no news, before it is asked anew.
	patience = 3 * heartbeatEvery
	// heirTime is how long a call stays on the board without an owner, so that no lamp blinks in a takeover.
	heirTime = 2 * time.Second
	// claimTime takes its place while a lost server is in the view, since a claim may wait for an end that is out of reach.
	claimTime = 6 * time.Second
)

// board has the calls of every tenant that this server has lamps for, as all servers' publishers show them.
type board struct {
	loop loop.Loop
	send func(to ident.Incarnation, message Message)
	// changed is called for each phone whose dialogs may have, and missed when news of mailboxes may have been lost.
	changed func(Phone)
	missed  func()

	tenants  []string       // In the order in which they were first watched.
	position map[string]int // In tenants.
	asked    int            // How many of them every source has been asked for.
	asking   loop.Timer
	sources  []*source
	sessions uint64
	// lost has the fenced servers that are still in the view, since some of their calls may be unclaimed.
	lost map[ident.Incarnation]loss

	calls   map[ident.CallID]*entry
	byPhone map[Phone][]*entry
}

// source is a live server, this one included.
type source struct {
	incarnation  ident.Incarnation
	session, seq uint64
	tenants      int       // How many it has shown.
	soundAt      time.Time // When it last had news, and had shown all.
}

type loss struct {
	tenants int // How many it had shown.
	at      time.Time
}

type entry struct {
	Call
	owner ident.Incarnation
	// doubt runs while nobody vouches for the call.
	doubt loop.Timer
}

func newBoard(l loop.Loop, send func(ident.Incarnation, Message), changed func(Phone), missed func()) *board {
	b := &board{
		loop: l, send: send, changed: changed, missed: missed,
		position: map[string]int{}, calls: map[ident.CallID]*entry{}, byPhone: map[Phone][]*entry{},
	}
	loop.Every(l, heartbeatEvery, func() {
		for _, s := range b.sources {
			if l.Now().Sub(s.soundAt) > patience {
				b.begin(s)
			}
		}
	})
	return b
}

func (b *board) setView(view *cluster.View) {
	b.noteLosses(view)
	b.sources = slices.DeleteFunc(b.sources, func(s *source) bool {
		lost := !view.Live(s.incarnation)
		if lost {
			b.doubtAll(s.incarnation)
		}
		return lost
	})
	for _, server := range view.SortedServers() {
		if view.Live(server.Incarnation) && b.source(server.Incarnation) == nil {
			b.sources = append(b.sources, &source{incarnation: server.Incarnation})
			b.begin(b.sources[len(b.sources)-1])
		}
	}
}

func (b *board) noteLosses(view *cluster.View) {
	lost := map[ident.Incarnation]loss{}
	for incarnation, server := range view.Servers {
		if !server.Fenced {
			continue
		}
		l, known := b.lost[incarnation]
		if !known {
			l.at = b.loop.Now()
		}
		if s := b.source(incarnation); s != nil {
			l.tenants = s.tenants
		}
		lost[incarnation] = l
	}
	b.lost = lost
}

// awaitsHeir reports whether a phone that seems idle may be in a call of a lost server, which that never showed here.
func (b *board) awaitsHeir(phone Phone) bool {
	for _, l := range b.lost {
		if l.tenants <= b.position[phone.Tenant] && b.loop.Now().Sub(l.at) < claimTime {
			return len(b.byPhone[phone]) == 0
		}
	}
	return false
}

func (b *board) source(incarnation ident.Incarnation) *source {
	if i := slices.IndexFunc(b.sources, func(s *source) bool { return s.incarnation == incarnation }); i >= 0 {
		return b.sources[i]
	}
	return nil
}

// begin starts a new session, in which the source shows everything again.
func (b *board) begin(s *source) {
	b.sessions++
	if s.session, s.seq, s.tenants, s.soundAt = b.sessions, 0, 0, b.loop.Now(); b.asked > 0 {
		b.send(s.incarnation, Message{Watch: &watch{Session: s.session, Tenants: b.tenants[:b.asked]}})
	}
}

// watch has the board follow a tenant, for the rest of this server's life.
func (b *board) watch(tenant string) {
	if _, watched := b.position[tenant]; watched {
		return
	}
	b.position[tenant], b.tenants = len(b.tenants), append(b.tenants, tenant)
	if !b.asking.Running() {
		b.asking.Start(b.loop, gatherTime, func() {
			before := b.asked
			b.asked = len(b.tenants)
			for _, s := range b.sources {
				b.send(s.incarnation, Message{Watch: &watch{Session: s.session, Before: before, Tenants: b.tenants[before:b.asked]}})
			}
		})
	}
}

// complete reports whether every server has shown its calls of a watched tenant.
func (b *board) complete(tenant string) bool {
	position := b.position[tenant]
	return !slices.ContainsFunc(b.sources, func(s *source) bool { return s.tenants <= position })
}

// take reports whether the news is the next of its session.
func (b *board) take(from ident.Incarnation, n *news) bool {
	s := b.source(from)
	if s == nil || n.Session != s.session {
		return false
	}
	if n.Seq != s.seq+1 {
		b.begin(s)
		return false
	}
	if n.Seq == 1 {
		b.doubtAll(from)
	}
	if s.seq, s.tenants = n.Seq, n.Tenants; s.tenants == b.asked {
		s.soundAt = b.loop.Now()
	}
	for _, call := range n.Calls {
		b.put(from, call)
	}
	for _, phone := range n.Recent {
		b.changed(phone)
	}
	return true
}

func (b *board) put(owner ident.Incarnation, call Call) {
	e := b.calls[call.ID]
	switch {
	case e != nil && call.Epoch < e.Epoch:
	case e != nil && call.Left:
		b.doubt(e)
	default:
		if e != nil {
			b.remove(e)
		}
		if len(call.Dialogs) == 0 {
			return
		}
		e = &entry{Call: call, owner: owner}
		b.calls[call.ID] = e
		for _, d := range call.Dialogs {
			if !slices.Contains(b.byPhone[d.Phone], e) {
				b.byPhone[d.Phone] = append(b.byPhone[d.Phone], e)
			}
			b.changed(d.Phone)
		}
	}
}

func (b *board) remove(e *entry) {
	e.doubt.Stop()
	delete(b.calls, e.ID)
	for _, d := range e.Dialogs {
		if b.byPhone[d.Phone] = slices.DeleteFunc(b.byPhone[d.Phone], func(other *entry) bool { return other == e }); len(b.byPhone[d.Phone]) == 0 {
			delete(b.byPhone, d.Phone)
		}
		b.changed(d.Phone)
	}
}

// doubt has a call removed unless an owner shows it again.
func (b *board) doubt(e *entry) {
	if !e.doubt.Running() {
		e.doubt.Start(b.loop, heirTime, func() {
			if l, lost := b.lost[e.owner]; lost && b.loop.Now().Sub(l.at) < claimTime {
				b.doubt(e)
			} else {
				b.remove(e)
			}
		})
	}
}

func (b *board) doubtAll(owner ident.Incarnation) {
	for _, id := range slices.Sorted(maps.Keys(b.calls)) {
		if e := b.calls[id]; e.owner == owner {
			b.doubt(e)
		}
	}
	b.missed()
}

// dialogs returns a phone's, in an order that does not depend on when they were shown.
func (b *board) dialogs(phone Phone) (dialogs []Dialog) {
	for _, e := range b.byPhone[phone] {
		for _, d := range e.Dialogs {
			if d.rings() && d.PhoneTag == "" && d.CallID != "" {
				continue // It would only be told again a moment later, with the tag.
			}
			// A dialog is in two calls for a moment when a transfer moves it.
			if d.Phone == phone && !slices.ContainsFunc(dialogs, func(other Dialog) bool { return other.Tag == d.Tag }) {
				dialogs = append(dialogs, d)
			}
		}
	}
	slices.SortFunc(dialogs, compareDialogs)
	return dialogs
}
