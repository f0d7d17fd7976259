package call_test

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/base/ident"
	"stayline/internal/base/level"
	"stayline/internal/call"
	"stayline/internal/call/calltest"
	"stayline/internal/call/path"
	"stayline/internal/call/wiretime"
	"stayline/internal/cluster"
	"stayline/internal/media"
	"stayline/internal/provision/directory"
	"stayline/internal/records"
	"stayline/internal/sip"
	"stayline/internal/sip/auth"
	"stayline/internal/sip/registrar"
	"stayline/internal/sip/session"
	"stayline/internal/sip/trunk"
)

const (
	latency = 10 * time.Millisecond
	gap     = 200 * time.Millisecond // From a crash until its calls are adopted.
)

// world is a host, a store and a network on a virtual clock.
type world struct {
	t      testing.TB
	now    time.Time
	timers []timer
	random *rand.Rand
	dir    directory.Directory
	view   *cluster.View
	home   netip.AddrPort

	ends    []*end
	hosted  map[ident.CallID]*hosted
	stored  map[ident.CallID]stored
	gone    map[ident.CallID]bool
	records []*records.Record
	alerts  []call.Alert
	// webhookDown leaves every alert unconfirmed.
	webhookDown bool
	saves       int
	port        uint16
	// down is set between a crash and the adoption. What is sent to the cluster is then lost.
	down    bool
	crashed time.Time
	// delayed picks the server's messages that take a second to arrive.
	delayed func(data []byte) bool
	// garble changes or, by returning nothing, loses the ends' messages.
	garble func(data []byte) []byte
	// backlog is how long each of them waits for its step.
	backlog time.Duration
	// portless refuses every anchor.
	portless bool
	// searchLost leaves every search for a ringing call unanswered.
	searchLost bool
	// unreported loses the anchors' reports.
	unreported bool
	// local are the addresses of the heir.
	local []netip.Addr
	// downTrunks leave their probes unanswered.
	downTrunks []string
	lastLookup sip.Host
	// turnEvery, if set, is the time between the turns of all carriers.
	turnEvery   time.Duration
	lastTurn    time.Time
	turns       map[session.Ticket]time.Time
	urgency     session.Urgency // With which one was last asked for.
	respondedAt time.Time
	carriers    *trunk.Manager // It has their challenges.
	trunksPulse bool           // Every silent call of a trunk has a place for frequent probes.
	// pulseCrowd, if set, is how many dialogs share each place for pulses.
	pulseCrowd float64
	// stays has until when each address has been asked to stay.
	stays map[netip.Addr]time.Time
	// others are the uses of each scope by calls elsewhere.
	others map[call.Scope]int

	outsiders
	books      books
	handshakes handshakes
	// prompts has those that have begun, by the address at which their end takes audio.
	prompts map[netip.AddrPort][]media.Prompt

	fault   fault
	faultAt int
	steps   int
	log     strings.Builder
}

type timer struct {
	at time.Time
	f  func()
}

type end struct {
	*calltest.Endpoint
	caller auth.Caller
	// flows are those under which a phone is registered.
	flows []sip.Flow
	// silent ends send no audio.
	silent bool
	// latched is an anchor to which the end sends in place of the one that it was told.
	latched netip.AddrPort
	// hidden phones are behind a NAT, which admits only their flows.
	hidden bool
	// broken is a flow that loses everything.
	broken sip.Flow
	// largest, if set, is the size of the largest datagram that reaches the end.
	largest int
	// registeredWith ends the Contact of its REGISTER, but not those of its calls.
	registeredWith string
	// lastAwake is set for a mobile.
	lastAwake time.Time
}

// stallLimit is when the transport gives up a silent connection for a packet that has another way.
const stallLimit = 10 * time.Second

type hosted struct {
	id      ident.CallID
	machine call.Machine
	anchors []media.Spec
	tickAt  time.Time
	heard   map[netip.AddrPort]*anchor
}

// anchor is what a relay knows of one end. It is lost with the call's owner.
type anchor struct {
	heardAt, reportAt time.Time
	openedAt, beganAt time.Time
	flowing, greeted  bool
	player
}

type stored struct {
	value []byte
	epoch ident.Epoch
	uses  []call.Scope
}

func address(server int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, byte(server)}), 5060)
}

func newWorld(t testing.TB, f fault, at int) *world {
	w := &world{
		t: t, now: time.Date(2026, 1, 1, 9, 0, 0, 0, time.UTC), random: rand.New(rand.NewPCG(1, uint64(at))), fault: f, faultAt: at,
		hosted: map[ident.CallID]*hosted{}, stored: map[ident.CallID]stored{}, gone: map[ident.CallID]bool{}, home: address(1), port: 20000,
		prompts: map[netip.AddrPort][]media.Prompt{}, books: newBooks(),
		stays: map[netip.Addr]time.Time{}, turns: map[session.Ticket]time.Time{}, carriers: trunk.New(trunk.Config{}),
		view: &cluster.View{Level: level.Highest, Servers: map[ident.Incarnation]cluster.Server{}, Addresses: map[netip.Addr]cluster.Address{}},
	}
	for i := 1; i <= 3; i++ {
		name, inc := ident.NodeName(fmt.Sprint("s", i)), ident.Incarnation(i)
		w.view.Servers[inc] = cluster.Server{Incarnation: inc, Name: name, Endpoint: ident.Endpoint{AddrPort: netip.MustParseAddrPort(fmt.Sprintf("10.9.0.%d:7000", i))}}
		w.view.Addresses[address(i).Addr()] = cluster.Address{IP: address(i).Addr(), Home: name, Holder: inc, Epoch: 1, Fixed: f == crashFixed}
	}
	w.provision(func(*directory.File) {})
	w.listen()
	return w
}

func (w *world) provision(change func(*directory.File)) {
	file := provisioning()
	change(&file)
	var err error
	if w.dir, err = directory.Build(file); err != nil {
		w.t.Fatal(err)
	}
}

func (w *world) failf(format string, args ...any) {
	w.t.Helper()
	w.t.Fatalf("%s\nwith %q at step %d, after:\n%s", fmt.Sprintf(format, args...), w.fault, w.faultAt, w.log.String())
}

func (w *world) note(format string, args ...any) {
	fmt.Fprintf(&w.log, "%s %s\n", w.now.Format("04:05.000"), fmt.Sprintf(format, args...))
}

func (w *world) after(d time.Duration, f func()) {
	at := w.now.Add(d)
	i, _ := slices.BinarySearchFunc(w.timers, at, func(t timer, at time.Time) int { return cmp.Or(t.at.Compare(at), -1) })
	w.timers = slices.Insert(w.timers, i, timer{at, f})
}

// until runs the world until done, and reports whether that came within the limit.
func (w *world) until(limit time.Duration, done func() bool) bool {
	deadline := w.now.Add(limit)
	for n := 0; w.down || !done(); n++ {
		if n > 1e6 {
			w.failf("the world does not come to rest")
		}
		next := w.timers[0]
		if next.at.After(deadline) {
			w.now = deadline
			return false
		}
		w.timers, w.now = w.timers[1:], next.at
		next.f()
	}
	return true
}

func (w *world) wait(d time.Duration) { w.until(d, func() bool { return false }) }

func (w *world) addEnd(user, domain string, caller auth.Caller, server int) *end {
	ip := netip.AddrFrom4([4]byte{198, 51, 100, byte(len(w.ends) + 1)})
	e := &end{caller: caller, Endpoint: &calltest.Endpoint{
		User: user, Domain: domain, Flow: sip.Flow{Local: address(server), Remote: netip.AddrPortFrom(ip, 5060)}, FollowsContact: true, After: w.after,
	}}
	e.Send = func(flow sip.Flow, data []byte) { w.after(latency, func() { w.arrive(e, flow, data) }) }
	w.ends = append(w.ends, e)
	return e
}

func (w *world) phone(extension string) *end {
	e := w.addEnd(extension, "acme.test", auth.Caller{Tenant: "acme", Extension: extension}, 1+len(w.ends)%2)
	e.flows = []sip.Flow{e.Flow}
	return e
}

func (w *world) carrier(trunk string) *end {
	return w.addEnd("+12125550100", trunk+".test", auth.Caller{Trunk: trunk}, 1)
}

func (w *world) Flows(trunk string) []sip.Flow {
	if slices.Contains(w.downTrunks, trunk) {
		return nil
	}
	return w.AllFlows(trunk)
}

func (w *world) AllFlows(trunk string) (flows []sip.Flow) {
	for _, e := range w.ends {
		if e.caller.Trunk == trunk {
			flows = append(flows, sip.Flow{Transport: e.Flow.Transport, Local: w.home, Remote: e.Flow.Remote})
		}
	}
	return flows
}

// Pace gives each end the next turn that is left, and keeps to that.
func (w *world) Pace(ticket session.Ticket, urgency session.Urgency, now time.Time) time.Time {
	turn, waits := w.turns[ticket]
	if !waits {
		turn = w.nextTurn(now)
	}
	if w.turns[ticket], w.urgency = turn, urgency; turn.After(now) {
		return turn
	}
	delete(w.turns, ticket)
	return now
}

func (w *world) nextTurn(now time.Time) time.Time {
	if w.turnEvery == 0 {
		return now.Add(5 * time.Millisecond)
	}
	if w.lastTurn = w.lastTurn.Add(w.turnEvery); w.lastTurn.Before(now) {
		w.lastTurn = now
	}
	return w.lastTurn
}

func (w *world) Responded(_ string, _, at time.Time) { w.respondedAt = at }

func (w *world) Challenged(trunk string, challenges auth.Challenges, now time.Time) {
	w.carriers.Challenged(trunk, challenges, now)
}

func (w *world) Challenges(trunk string, now time.Time) auth.Challenges {
	return w.carriers.Challenges(trunk, now)
}

func (w *world) KeepApart(trunk string) { w.carriers.KeepApart(trunk) }

func (w *world) PulseCrowd(trunk, _ string, _ time.Time) float64 {
	if trunk == "" || w.trunksPulse {
		return max(1, w.pulseCrowd)
	}
	return 0
}

func (w *world) Queued(string) bool { return w.lastTurn.After(w.now) }

func (w *world) env() *call.Env {
	return &call.Env{Now: w.now, Node: "s1", Self: 1, View: w.view, Directory: w.dir, Rand: w.random, Home: path.Home{IPv4: w.home, IPv6: w.home6()}, TLSPort: 5061, Trunks: w}
}

func summary(data []byte) string {
	first, _, _ := strings.Cut(string(data), "\r\n")
	_, rest, _ := strings.Cut(string(data), "CSeq: ")
	cseq, _, _ := strings.Cut(rest, "\r\n")
	return first + " (" + cseq + ")"
}

func (w *world) connected(flow sip.Flow) *end {
	for _, e := range w.ends {
		if e.Flow.Remote.Addr() == flow.Remote.Addr() && (flow.Transport == sip.UDP && !e.hidden || e.AlsoTCP && flow.Remote == e.Flow.Remote || flow == e.Flow || slices.Contains(e.flows, flow) && flow.Local != e.Flow.Local) {
			return e
		}
	}
	return nil
}

func (w *world) arrive(e *end, flow sip.Flow, data []byte) {
	// An end whose request to a dead fixed address goes unanswered tries the next server (RFC 3263 §4.3).
	if !w.view.Reachable(flow.Local.Addr()) && w.now.Sub(w.crashed) > time.Second && !strings.HasPrefix(string(data), "SIP/") {
		flow.Local = w.home
	}
	if w.down || !w.view.Reachable(flow.Local.Addr()) {
		w.note("%s -x %s", e.User, summary(data))
		return
	}
	w.note("%s -> %s", e.User, summary(data))
	if w.garble != nil {
		data = w.garble(data)
	}
	m, err := sip.Parse(data)
	if err != nil && w.garble != nil {
		return
	} else if err != nil {
		w.failf("%v in %s", err, data)
	}
	id, _ := call.Identify([]byte("key"), m)
	var event call.Event = call.Received{Message: m, Flow: flow, At: w.now}
	h := w.hosted[id]
	for _, other := range w.calls() {
		if slices.Contains(other.machine.Absorbed(), id) && other.machine.Claims(m) {
			h = other
		}
	}
	req, _ := m.(*sipgo.Request)
	switch first := req != nil && req.IsInvite() && !req.To().Params.Has("tag"); {
	case h != nil:
	case first && !w.gone[id]:
		h, event = w.host(id, call.New(id)), call.Invited{At: wiretime.Arrival(w.now), Request: req, Flow: flow, Caller: e.caller}
	case first:
		return
	default:
		w.send(nil, call.Stray(w.view, m, flow))
		return
	}
	switch {
	case w.strikes(lostMessage):
		w.steps++
		if _, saved := w.stored[id]; !saved && h.id == id {
			delete(w.hosted, id)
		}
	case w.backlog > 0:
		w.after(w.backlog, func() { w.feed(h, event) })
	case w.strikes(doubleMessage):
		w.after(30*time.Millisecond, func() { w.arrive(e, flow, data) })
		fallthrough
	default:
		w.feed(h, event)
	}
}

func (w *world) host(id ident.CallID, machine call.Machine) *hosted {
	w.hosted[id] = &hosted{id: id, machine: machine, heard: map[netip.AddrPort]*anchor{}}
	return w.hosted[id]
}

func (w *world) calls() []*hosted {
	return slices.SortedFunc(maps.Values(w.hosted), func(a, b *hosted) int { return cmp.Compare(a.id, b.id) })
}

func (w *world) feed(h *hosted, event call.Event) {
	if w.hosted[h.id] == h {
		w.apply([]*hosted{h}, h.machine.Step(w.env(), event))
	}
}

// apply carries out one step of one call, or of the two that are joined.
func (w *world) apply(calls []*hosted, effects ...call.Effects) {
	struck := none
	if w.strikes(w.fault) {
		struck = w.fault
	}
	w.steps++
	if struck == crashUnsaved {
		w.crash(gap)
		return
	}
	counted := make([]map[call.Scope]int, len(calls))
	for i, h := range calls {
		if _, saved := w.stored[h.id]; effects[i].Save || effects[i].Txn != nil || effects[i].Record != nil || effects[i].Done && saved {
			counted[i] = w.save(h, effects[i])
		} else if !saved && len(effects[i].Send) > 0 {
			w.failf("a message was sent before the first save")
		}
	}
	if struck == crashSaved {
		w.crash(gap)
		return
	}
	for i, h := range calls {
		if struck == lostPackets {
			effects[i].Send = nil
		}
		w.carryOut(h, effects[i])
		if counted[i] != nil {
			w.feed(h, call.Counted{Uses: counted[i]})
		}
		if txn := effects[i].Txn; txn != nil {
			w.feed(h, call.Committed{Number: txn.Number, Result: w.books.last[h.id].Result})
		}
	}
	w.strike(struck)
}

func (w *world) save(h *hosted, effects call.Effects) (counted map[call.Scope]int) {
	w.saves++
	if effects.Record != nil {
		w.note("record %s", effects.Record.Cause)
		w.records = append(w.records, effects.Record)
	}
	before := w.stored[h.id]
	w.books.commit(h.id, effects.Txn)
	for _, txn := range effects.Notes {
		if result := w.books.transact(&txn); !result.Done {
			w.after(0, func() { w.feed(h, call.NoteRefused{Key: result.Failed}) })
		}
	}
	if effects.Done {
		delete(w.stored, h.id)
		w.gone[h.id] = true
		return nil
	}
	uses := h.machine.Uses()
	w.stored[h.id] = stored{h.machine.Encode(w.view.Level), max(before.epoch, 1), uses}
	count := func(list []call.Scope, scope call.Scope) int {
		return len(list) - len(slices.DeleteFunc(slices.Clone(list), func(s call.Scope) bool { return s == scope }))
	}
	if effects.Count {
		counted = map[call.Scope]int{}
		for _, scope := range uses {
			counted[scope] = w.others[scope]
			for _, s := range w.stored {
				counted[scope] += count(s.uses, scope)
			}
		}
	}
	return counted
}

func (w *world) send(h *hosted, packets []call.Message) {
	for _, p := range packets {
		switch e := w.connected(p.Flow); {
		case !w.view.Reachable(p.Flow.Local.Addr()):
			w.note("%s is gone: %s", p.Flow.Local, summary(p.Data))
		case slices.ContainsFunc(w.ends, func(e *end) bool { return e.broken == p.Flow }):
			if p.Spare && p.Flow.Transport != sip.UDP {
				w.after(stallLimit, func() { w.feed(h, call.FlowFailed{Flow: p.Flow}) })
			}
		case e != nil && e.largest > 0 && p.Flow.Transport == sip.UDP && len(p.Data) > e.largest:
			w.note("%s x- %s", e.User, summary(p.Data))
		case e != nil:
			w.note("%s <- %s", e.User, summary(p.Data))
			delay := latency
			if w.delayed != nil && w.delayed(p.Data) {
				delay = time.Second
			}
			w.after(delay, func() { e.Receive(p.Flow, p.Data) })
		case h != nil && p.Flow.Transport != sip.UDP:
			w.after(time.Millisecond, func() { w.feed(h, call.FlowFailed{Flow: p.Flow, Untaken: p.Data}) })
		}
	}
}

func (w *world) carryOut(h *hosted, effects call.Effects) {
	h.anchors = h.machine.Anchors()
	w.send(h, effects.Send)
	if effects.Done {
		delete(w.hosted, h.id)
		return
	}
	later := func(event call.Event) { w.after(time.Millisecond, func() { w.feed(h, event) }) }
	for _, phone := range effects.Locate {
		later(call.Located{Phone: phone, Contacts: w.contacts(phone)})
	}
	w.serveOffice(effects, later)
	for _, stay := range effects.Stays {
		w.stays[stay.IP] = w.now.Add(stay.For)
	}
	for _, host := range effects.Resolve {
		resolved := call.Resolved{Host: host}
		w.lastLookup = host
		for _, flow := range w.Flows(strings.TrimSuffix(strings.TrimSuffix(host.Name, ":9"), ".test")) {
			resolved.Remotes = append(resolved.Remotes, flow.Remote)
		}
		later(resolved)
	}
	for _, allocation := range effects.Allocate {
		if w.portless {
			later(call.Anchored{Leg: allocation.Leg, Err: media.ErrFull})
			continue
		}
		if w.port += 2; !w.view.Reachable(allocation.Near) || w.view.Leaving(allocation.Near) {
			allocation.Near = w.home.Addr()
		}
		if allocation.IPv6 && allocation.Near.Is4() {
			allocation.Near = w.home6().Addr()
		}
		later(call.Anchored{Leg: allocation.Leg, Anchor: netip.AddrPortFrom(w.view.AnchorFor(allocation.Trunk, allocation.Near), w.port)})
	}
	for _, spec := range h.anchors {
		if slices.Contains(effects.Ask, spec.Anchor) {
			w.after(time.Millisecond, func() { w.report(h, spec) })
		}
	}
	if effects.Join != "" {
		w.after(5*time.Millisecond, func() { w.join(h, w.hosted[effects.Join]) })
	}
	if effects.SaveSoon {
		w.after(250*time.Millisecond, func() {
			if _, saved := w.stored[h.id]; saved && w.hosted[h.id] == h {
				w.save(h, call.Effects{})
			}
		})
	}
	if deadline := h.machine.Deadline(); !deadline.Equal(h.tickAt) {
		if h.tickAt = deadline; !deadline.IsZero() {
			w.after(max(deadline.Sub(w.now), 0), func() { w.tick(h, deadline) })
		}
	}
}

func (w *world) tick(h *hosted, deadline time.Time) {
	if h.tickAt.Equal(deadline) && !w.down {
		h.tickAt = time.Time{}
		w.feed(h, call.Tick{})
	}
}

func (w *world) join(h, other *hosted) {
	if other == nil {
		w.feed(h, call.JoinFailed{})
	} else if w.hosted[h.id] == h {
		own, others := h.machine.Join(w.env(), other.machine)
		if own.Yields {
			h, other, own, others = other, h, others, own
		}
		w.apply([]*hosted{other, h}, others, own)
	}
}

func (w *world) contacts(phone call.Phone) (contacts []registrar.Contact) {
	for _, e := range w.ends {
		if e.caller.Tenant == phone.Tenant && e.caller.Extension == phone.Extension {
			contacts = append(contacts, registrar.Contact{URI: e.Contact() + e.registeredWith, Device: e.Flow.Remote.Addr().String(), Flows: e.flows, LastAwake: e.lastAwake})
		}
	}
	return contacts
}

// listen plays the anchors, which hear each end that is up, on and not silent.
func (w *world) listen() {
	w.after(100*time.Millisecond, w.listen)
	for _, h := range w.calls() {
		for _, spec := range h.anchors {
			a := w.hear(h, spec)
			if flowing := w.now.Sub(a.heardAt) < media.StoppedAfter; a.flowing && !flowing || flowing && !a.greeted || !w.now.Before(a.reportAt) || w.tellNews(a, spec, &media.Report{}) {
				w.report(h, spec)
			}
		}
	}
}

func (w *world) hear(h *hosted, spec media.Spec) *anchor {
	a := h.heard[spec.Anchor]
	if a == nil {
		a = &anchor{openedAt: w.now, reportAt: w.now.Add(media.ReportEvery)}
		h.heard[spec.Anchor] = a
	}
	for _, e := range w.ends {
		if !e.Off && !e.silent && slices.ContainsFunc(e.Calls, func(c *calltest.Call) bool {
			return c.State == calltest.Up && cmp.Or(e.latched, c.Server.Anchor) == spec.Anchor && !c.Held
		}) {
			a.heardAt, a.beganAt = w.now, cmp.Or(a.beganAt, w.now)
		}
	}
	return a
}

// report is no step of a sweep, unless it has news for a script.
func (w *world) report(h *hosted, spec media.Spec) {
	a, r := w.hear(h, spec), media.Report{Anchor: spec.Anchor, Learnt: spec.Learnt, At: w.now}
	if r.Heard = !a.heardAt.IsZero(); r.Heard {
		r.Quiet, r.Began, r.Listened = w.now.Sub(a.heardAt), w.now.Sub(a.beganAt), w.now.Sub(a.openedAt)
	}
	if r.Flowing() {
		r.Packets, r.Lost, r.Jitter = 248, 2, 3*time.Millisecond
	}
	a.reportAt, a.flowing, a.greeted = w.now.Add(media.ReportEvery), r.Flowing(), r.Heard
	switch steps, news := w.steps, w.tellNews(a, spec, &r); {
	case w.down || w.unreported:
	case news && w.strikes(lostMessage):
		w.steps++
	case news:
		w.feed(h, call.Reported{Report: r})
	default:
		w.steps = math.MinInt
		w.feed(h, call.Reported{Report: r})
		w.steps = steps
	}
}
