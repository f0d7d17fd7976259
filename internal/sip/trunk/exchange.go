package trunk

import (
	"cmp"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"strings"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/sip"
	"stayline/internal/sip/txn"
)

const branchPrefix = "z9hG4bK.trunk."

// request is what differs between a line's requests.
type request struct {
	method  sipgo.RequestMethod
	remote  netip.AddrPort
	callID  string
	seq     uint32
	headers []sipgo.Header
	timeout time.Duration // Shorter than RFC 3261's 32 s, so that another host gets its turn.
}

// exchange is a request that waits for its final response.
type exchange struct {
	line   *line
	branch string
	packet sip.Packet
	client txn.Client
	limit  time.Duration
	cancel func()
	done   func(*sipgo.Response)
}

func (m *Manager) token() string { return fmt.Sprintf("%016x", m.cfg.Rand.Uint64()) }

func (l *line) target() string { return "sip:" + cmp.Or(l.spec.Domain, l.spec.Host) }

func (l *line) advertised(flow sip.Flow) netip.AddrPort {
	return netip.AddrPortFrom(l.m.view.Advertised(l.ip), flow.Local.Port())
}

// exchange sends a request, and calls done with its final response or, after its timeout, with nil.
func (l *line) exchange(r request, done func(*sipgo.Response)) {
	m := l.m
	flow := m.flow(&l.spec, l.ip, r.remote)
	e := &exchange{line: l, branch: branchPrefix + m.token(), packet: sip.Packet{Flow: flow}, done: done}
	if flow.Transport.Reliable() {
		e.packet.Dial = l.spec.Host
	}
	account := "sip:" + l.user() + "@" + cmp.Or(l.spec.Domain, l.spec.Host)
	to := l.target()
	if r.method == sipgo.REGISTER {
		to = account
	}
	e.packet.Data = sip.Lone{
		Method: r.method, Target: l.target(), Transport: flow.Transport, SentBy: l.advertised(flow), Branch: e.branch,
		From: account, To: to, CallID: r.callID, Seq: r.seq, Headers: r.headers,
	}.Bytes()

	e.client, e.limit, m.waiting[e.branch] = txn.Client{Method: r.method, Seq: r.seq}, r.timeout, e
	if e.cancel = func() {}; !m.paused {
		m.start(e)
	}
}

func (m *Manager) start(e *exchange) {
	now := m.cfg.Loop.Now()
	e.client = txn.Start(now, e.client.Method, e.client.Seq, e.packet.Flow.Transport)
	e.client.Expires = now.Add(e.limit)
	m.arm(e)
	m.cfg.Send(e.packet)
}

// SetPaused says whether the server is unable to send. Silence in that time says nothing about a carrier, so each
// request waits, and then has its full time again.
func (m *Manager) SetPaused(paused bool) {
	m.paused = paused
	for _, branch := range slices.Sorted(maps.Keys(m.waiting)) {
		switch e := m.waiting[branch]; {
		case e.line.stopped:
			m.end(e, nil)
		case paused:
			e.cancel()
		default:
			e.cancel()
			m.start(e)
		}
	}
}

func (m *Manager) arm(e *exchange) {
	e.cancel = m.cfg.Loop.After(e.client.Deadline().Sub(m.cfg.Loop.Now()), func() {
		action := e.client.Tick(m.cfg.Loop.Now())
		if action == txn.TimedOut || e.line.stopped {
			m.end(e, nil)
			return
		}
		m.arm(e)
		if action == txn.Resend {
			m.cfg.Send(e.packet)
		}
	})
}

func (m *Manager) end(e *exchange, response *sipgo.Response) {
	e.cancel()
	delete(m.waiting, e.branch)
	if !e.line.stopped {
		e.done(response)
	}
}

// Handle reports whether a response belongs to a trunk's REGISTER or probe, an earlier owner's included.
func (m *Manager) Handle(response *sipgo.Response) bool {
	branch := response.Via().Params.GetOr("branch", "")
	switch e := m.waiting[branch]; {
	case e == nil || !e.client.Matches(response):
	case response.IsProvisional():
		e.client.Provisional()
	default:
		m.end(e, response)
	}
	return strings.HasPrefix(branch, branchPrefix)
}
