package sim

import (
	"bytes"
	"fmt"
	"iter"
	"net/netip"
	"slices"
	"strings"
	"time"

	"stayline/internal/call"
	"stayline/internal/cluster"
	"stayline/internal/lab/endpoint/audio"
	"stayline/internal/lab/endpoint/ua"
	"stayline/internal/lab/scenario"
	"stayline/internal/lab/trace"
	"stayline/internal/sip"
	"stayline/internal/sip/push"
)

// street is everything outside the cluster: the endpoints, and the network that leads to them.
type street struct {
	world   *world
	agents  ua.World
	parties map[netip.AddrPort]*party
	streams []*stream
	ends    []*end
	stages  []*stage
	stops   []func()
	alerts  []call.Alert // What the tenants' webhooks got.
	pushes  []push.Notice
	// lost has what the network has dropped. It drops nothing twice, so that time limits can be strict.
	lost      map[string]bool
	datagrams []*datagram
	// dropped is the start of the datagrams that a story has the network lose, if any.
	dropped string
	// detain, if a story sets it, sees each datagram and reports whether it has taken its delivery over.
	detain func(data []byte, deliver func()) bool
}

// party is a phone or a carrier, and its ua.Flow over UDP.
type party struct {
	ua.Agent
	stage           *stage
	address, server netip.AddrPort
	registration    *ua.Registration // Nil for a carrier.
	offered         []*end           // Incoming calls that the story has not taken up.
	unregistered    bool             // A carrier's only contact has been removed at some time.
	heardFrom       netip.Addr       // The source of the last message that it took.
	ignoresPulses   bool             // It answers neither OPTIONS nor INFO in a dialog.
	rtt             time.Duration
	stream          *stream  // Nil unless it uses TCP.
	console         *console // Nil unless a story gives it one.
}

// end is one dialog of a party.
type end struct {
	*ua.Leg
	party       *party
	anchor      netip.AddrPort
	calledFrom  netip.Addr // The source of a callee's INVITE.
	notified    int
	notifiedAt  time.Duration
	dismissedAt time.Duration // When the operator hung its call up.
	fedUntil    time.Duration // When the cluster, which had answered it and was about to hang up, first played it nothing.
	withCluster bool          // Its transferor has left it to a script, which has not put it through.
	onlyEarly   bool          // It gave a saved caller early media, and its answer never had our ACK.
	confirmedAt time.Duration
	severed     bool
	byeIn       string // The dialog of its last BYE.
	holding     bool   // Its hold was accepted, and it has not asked to resume.
	muted       bool   // It sends no audio, though its description says that it does.
	mutedAt     time.Duration
	previewing  bool // It is a caller that sends audio to the anchor of its early media.
}

func (*end) Ended()         {}
func (*end) Prompted() bool { return true }

func (e *end) Changed() {
	if e.confirmedAt == 0 && e.Leg != nil && e.Confirmed() {
		e.confirmedAt = e.party.stage.world.now
	}
}

// Notified leaves out the 503 that stands for a broken connection, since the REFER may have been accepted.
func (e *end) Notified(status int) {
	if e.severed = e.party.stream != nil && !e.party.stream.Up(); !e.severed {
		e.notified, e.notifiedAt = status, e.party.stage.world.now
	}
}

func (e *end) String() string { return e.party.User + "@" + e.party.Domain }

func (s *street) open(w *world) {
	*s = street{world: w, parties: map[netip.AddrPort]*party{}, lost: map[string]bool{}}
	s.agents = ua.World{Loop: w.newThread(), Random: w.newRand(), Audio: audio.Offline(), Log: s.log, Virtual: true}
	for t := range tenants {
		st := &stage{world: w, tenant: t}
		st.carrier = s.newParty(st, 0, "carrier")
		if w.plan.Office {
			st.pbx = s.newParty(st, pbxIndex, "voicemail")
		}
		if t < len(w.plan.Calls) {
			st.alice, st.bob, st.carol = s.newParty(st, 1, alice), s.newParty(st, 2, bob), s.newParty(st, 3, carol)
			if s.stages = append(s.stages, st); w.plan.Signed {
				st.carol.registration.Params = ";pn-provider=fcm;pn-prid=" + st.carol.Domain
			}
		}
	}
	s.play(s.prepare)
}

func (s *street) close() {
	for _, stop := range s.stops {
		stop()
	}
}

func (s *street) newParty(st *stage, index int, user string) *party {
	w := s.world
	p := &party{stage: st, address: hostOf(st.tenant, index), rtt: w.between(2*time.Millisecond, 40*time.Millisecond)}
	p.server = netip.AddrPortFrom(pick(w.rand, w.nodes[index%w.plan.Servers].own...).IP, sipPort)
	if w.mishap(0.5) {
		p.server = netip.AddrPortFrom(pick(w.rand, pick(w.rand, w.nodes[:w.plan.Servers]...).own...).IP, sipPort)
	}
	host := audio.NewHost(p.address.Addr())
	p.Agent = ua.Agent{
		World: &s.agents, Party: trace.Party{Trunk: -1}, User: user, Domain: fmt.Sprintf("t%d.example", st.tenant), Password: password,
		Flows: []ua.Flow{p}, AudioHost: func() *audio.Host { return host },
		Quirks: scenario.Quirks{
			SlowReinvite: w.mishap(0.2), LateOffer: w.mishap(0.2), ObeysStaleCSeq: w.mishap(0.5),
			OutboundProxyOnly: !w.plan.Fixed && w.mishap(0.3), NoReplaces: w.plan.Fixed && index > 0 && w.mishap(0.5),
		},
		Incoming: func(leg *ua.Leg) {
			e := &end{Leg: leg, party: p, calledFrom: p.heardFrom}
			s.ends, p.offered = append(s.ends, e), append(p.offered, e)
			st.checkOffer(e)
			leg.Accept(ua.Use{User: e}, index == 0) // A carrier sends early media.
		},
	}
	p.Quirks.IgnoresOptions = w.plan.Reticent && w.rand.IntN(3) == 0
	if index == 0 || index == pbxIndex {
		p.Party.Trunk = st.tenant
	} else {
		if w.plan.Connected && w.rand.IntN(2) == 0 {
			p.stream = &stream{party: p, patient: w.rand.IntN(2) == 0, port: 40000}
			p.Flows, s.streams = []ua.Flow{p.stream}, append(s.streams, p.stream)
		}
		p.registration = p.NewRegistration(0, time.Hour)
	}
	s.parties[p.address] = p
	return p
}

// play runs a script, which yields whenever it has to wait.
func (s *street) play(script iter.Seq[struct{}]) {
	next, stop := iter.Pull(script)
	s.stops = append(s.stops, stop)
	var resume func()
	resume = func() {
		if _, more := next(); more {
			s.world.after(packetTime, resume)
		}
	}
	s.world.after(0, resume)
}

// prepare waits for the cluster, registers the phones, and starts the stories and the faults.
func (s *street) prepare(yield func(struct{}) bool) {
	w := s.world
	await := func(ready func() bool) bool {
		for !ready() {
			if !yield(struct{}{}) {
				return false
			}
		}
		return true
	}
	if !await(w.ready) {
		return
	}
	var phones []*party
	for _, st := range s.stages {
		phones = append(phones, st.alice, st.bob, st.carol)
	}
	for _, phone := range phones {
		if phone.stream != nil {
			phone.stream.connect()
		} else {
			phone.registration.Register(trace.Retry)
		}
	}
	if !await(func() bool {
		return !slices.ContainsFunc(phones, func(p *party) bool { return p.registration.Until.IsZero() })
	}) {
		return
	}
	w.note("the calls begin")
	w.faults.begin(w)
	for i, st := range s.stages {
		for _, kind := range []map[string]func(*stage){stories, orderedStories, officeStories, silentStories, queueStories, roomStories, mobileStories, answeredStories, neighbourStories} {
			if story := kind[w.plan.Calls[i]]; story != nil {
				s.play(st.script(story))
			}
		}
	}
}

// ready says that every address is served and every trunk is up.
func (w *world) ready() bool {
	for _, n := range w.nodes[:w.plan.Servers] {
		if n.current == nil || slices.ContainsFunc(n.own, func(a cluster.Address) bool { return w.routes[a.IP] == nil }) {
			return false
		}
		for _, trunk := range w.directory().Trunks() {
			if len(n.current.trunks.Flows(trunk.Name)) == 0 {
				return false
			}
		}
	}
	return true
}

func (s *street) log(event trace.Event) {
	switch {
	case event.Path != nil:
		s.end(event.Path.End).anchor = event.Path.Anchor
	case event.DialogError == nil || event.DialogError.Kind == "cseq" && !repeatsProbe(event.DialogError): // The judge checks CSeq before the network reorders.
	default:
		s.world.fail("an end saw a wrong %s: %s", event.DialogError.Kind, event.DialogError.Detail)
	}
}

// repeatsProbe reports whether an end took the copy of an OPTIONS for a new request, having forgotten the first.
func repeatsProbe(e *trace.DialogError) bool {
	var seq, last uint32
	_, err := fmt.Sscanf(e.Detail, "OPTIONS with CSeq %d came after CSeq %d", &seq, &last)
	return err == nil && seq == last
}

func (s *street) end(id trace.EndID) *end {
	return s.ends[slices.IndexFunc(s.ends, func(e *end) bool { return e.ID == id })]
}

// over reports whether no end is in the dialog.
func (s *street) over(callID string) bool {
	return !slices.ContainsFunc(s.ends, func(e *end) bool { return e.DialogID() == callID && !e.Over() })
}

// senderTo returns the source of the audio that is being sent to an anchor. An end on hold sends none.
func (s *street) senderTo(anchor netip.AddrPort) (netip.AddrPort, bool) {
	for _, e := range s.ends {
		if e.anchor == anchor && (e.TwoWay() || e.previewing && e.Answered == 0) && !e.muted {
			return e.Stream.Local(), true
		}
	}
	return netip.AddrPort{}, false
}

func (p *party) take(data []byte, from netip.AddrPort, flow ua.Flow) {
	p.heardFrom = from.Addr()
	message, err := ua.Parse(data, from, flow)
	switch {
	case err != nil:
		p.stage.world.fail("a server's message does not parse: %v", err)
	case p.console != nil && p.console.takes(data, from):
	case p.ignoresPulses && message.Status == 0 && slices.Contains([]string{"OPTIONS", "INFO"}, message.Method) && strings.Contains(message.Header("To"), "tag="):
	case message.Method == "REGISTER" && message.Status == 0:
		p.server = from
		p.unregistered = p.unregistered || message.Expiry(message.Contacts()[0], 1) == 0 && len(message.Contacts()) == 1
		p.Send(ua.Response(message, 200, "registrar", "", "Contact: "+message.Header("Contact")), from)
	default:
		w := p.stage.world
		w.judge.taken[transaction(message)] = true
		p.Handle(message)
		w.street.checkPrivacy()
	}
}

func (p *party) Send(data []byte, to netip.AddrPort) {
	p.noteBye(data)
	w := p.stage.world
	var d *datagram
	d = w.street.cross(p, data, "->", to, func() {
		in := w.routes[to.Addr()]
		if w.plan.Fixed && (in == nil || !in.loop.running() || !in.open() || !in.held[to.Addr()]) {
			d.lost = d.lost || bytes.HasPrefix(data, []byte("REFER")) || w.judge.down(w.now-takeoverTime)
		}
		if d.unserved = in == nil || !in.held[to.Addr()]; in != nil && !in.lacks(to.Addr()) {
			in.receive(data, sip.Flow{Local: to, Remote: p.address})
		}
	})
	d.from = p
}

func (*party) Transport() scenario.Transport { return scenario.UDP }
func (p *party) SentBy() netip.AddrPort      { return p.address }
func (p *party) Server() netip.AddrPort      { return p.server }
func (*party) Up() bool                      { return true }
