package relay

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pion/rtp"

	"stayline/internal/base/config"
	"stayline/internal/base/ident"
	"stayline/internal/base/keys"
	"stayline/internal/base/nettest"
	"stayline/internal/base/panics"
	"stayline/internal/cluster"
	"stayline/internal/media"
)

const (
	patience = 30 * time.Second       // For what must happen.
	hush     = 150 * time.Millisecond // For what must not.
)

var usualSIP = config.SIP{Port: 5060, TLSPort: 5061}

type testGate struct {
	closed atomic.Bool
	marked atomic.Int32
}

func (g *testGate) Open() bool         { return !g.closed.Load() }
func (g *testGate) Mark(uintptr) error { g.marked.Add(1); return nil }

// site is a cluster of relays on a loopback network of its own.
type site struct {
	t      *testing.T
	net    [2]byte
	secret keys.Secret
	view   *cluster.View
	all    []*server
	clock  *stepped // Nil for the machine's.
}

type server struct {
	*Relay
	ip   netip.Addr
	gate *testGate

	mu      sync.Mutex
	reports map[netip.AddrPort][]media.Report
}

func newSite(t *testing.T) *site {
	return &site{t: t, net: [2]byte(nettest.Loopback24(t).Addr().AsSlice()[1:]), secret: keys.NewSecret(), view: &cluster.View{
		Servers: map[ident.Incarnation]cluster.Server{}, Addresses: map[netip.Addr]cluster.Address{},
	}}
}

func (s *site) ip(host int) netip.Addr {
	return netip.AddrFrom4([4]byte{127, s.net[0], s.net[1], byte(host)})
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("never happened: %s", what)
		}
	}
}

// change shows a changed view to the given servers, or to all.
func (s *site) change(edit func(*cluster.View), to ...*server) {
	next := *s.view
	next.Servers, next.Addresses = maps.Clone(next.Servers), maps.Clone(next.Addresses)
	edit(&next)
	s.view = &next
	if to == nil {
		to = s.all
	}
	for _, srv := range to {
		srv.SetView(s.view)
	}
}

// panicWatch is a log that fails the test at a contained panic.
type panicWatch struct{ t *testing.T }

func (w panicWatch) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte(panics.LogPrefix)) {
		w.t.Errorf("%s", line)
	}
	return os.Stderr.Write(line)
}

// server starts a relay that holds one address.
func (s *site) server(edits ...func(*Config)) *server {
	n := len(s.all) + 1
	srv := &server{ip: s.ip(10 + n), gate: &testGate{}, reports: map[netip.AddrPort][]media.Report{}}
	c := Config{
		Incarnation: ident.Incarnation(n), Endpoint: ident.Endpoint{AddrPort: netip.AddrPortFrom(s.ip(n), 7000)},
		Secret: s.secret, Gate: srv.gate, SIP: usualSIP, Log: slog.New(slog.NewTextHandler(panicWatch{s.t}, nil)),
		OnReport: func(r media.Report) {
			srv.mu.Lock()
			defer srv.mu.Unlock()
			srv.reports[r.Anchor] = append(srv.reports[r.Anchor], r)
		},
	}
	for _, edit := range edits {
		edit(&c)
	}
	srv.Relay = s.clock.start(s.t, c)
	s.t.Cleanup(srv.Close)
	s.all = append(s.all, srv)
	s.change(func(v *cluster.View) {
		v.Last = c.Incarnation
		v.Servers[c.Incarnation] = cluster.Server{Incarnation: c.Incarnation, Endpoint: c.Endpoint}
		v.Addresses[srv.ip] = cluster.Address{IP: srv.ip, Holder: c.Incarnation, Epoch: 1}
	})
	check(s.t, srv.Hold(srv.ip))
	return srv
}

// move gives an address to another server in the view.
func move(ip netip.Addr, to *server, planned bool) func(*cluster.View) {
	return func(v *cluster.View) {
		v.Addresses[ip] = cluster.Address{IP: ip, Holder: to.config.Incarnation, Epoch: v.Addresses[ip].Epoch + 1, Planned: planned}
	}
}

func fence(srv *server) func(*cluster.View) {
	return func(v *cluster.View) {
		entry := v.Servers[srv.config.Incarnation]
		entry.Fenced = true
		v.Servers[entry.Incarnation] = entry
	}
}

// reported waits for a report that satisfies wanted, and returns the last such.
func (srv *server) reported(t *testing.T, at netip.AddrPort, wanted func(media.Report) bool) (found media.Report) {
	t.Helper()
	eventually(t, "a report", func() bool {
		srv.mu.Lock()
		defer srv.mu.Unlock()
		for _, r := range srv.reports[at] {
			if wanted(r) {
				found = r
			}
		}
		return found.Anchor.IsValid()
	})
	return found
}

// port is a phone's UDP socket.
type port struct {
	t *testing.T
	*net.UDPConn
}

func listen(t *testing.T, ip netip.Addr) port {
	conn := must(net.ListenUDP("udp4", net.UDPAddrFromAddrPort(netip.AddrPortFrom(ip, 0))))
	t.Cleanup(func() { conn.Close() })
	return port{t, conn}
}

func (p port) at() netip.AddrPort { return p.LocalAddr().(*net.UDPAddr).AddrPort() }

func (p port) send(data []byte, to netip.AddrPort) { must(p.WriteToUDPAddrPort(data, to)) }

// receive returns nil if nothing comes in time.
func (p port) receive(within time.Duration) ([]byte, netip.AddrPort) {
	buffer := make([]byte, 1<<16)
	check(p.t, p.SetReadDeadline(time.Now().Add(within)))
	n, from, err := p.ReadFromUDPAddrPort(buffer)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return nil, from
	}
	check(p.t, err)
	return buffer[:n], from
}

func (p port) hearsNothing() {
	p.t.Helper()
	if data, from := p.receive(hush); data != nil {
		p.t.Fatalf("%s got %q from %s", p.at(), data, from)
	}
}

// carry repeats a send until the port has that very packet from the given address. The relay drops what
// a starved machine has kept waiting, so one try would not do.
func (p port) carry(from netip.AddrPort, send func() []byte) {
	p.t.Helper()
	eventually(p.t, fmt.Sprintf("audio from %s to %s", from, p.at()), func() bool {
		sent := send()
		for {
			got, source := p.receive(hush)
			if got == nil || bytes.Equal(got, sent) && source == from {
				return got != nil
			}
		}
	})
}

// end is a phone in a call.
type end struct {
	port
	control  port
	holder   *server
	spec     media.Spec
	ssrc     uint32
	sequence uint16
}

func (s *site) end(holder *server, host int) *end { return newEnd(s.t, holder, s.ip(host)) }

func newEnd(t *testing.T, holder *server, ip netip.Addr) *end {
	e := &end{port: listen(t, ip), control: listen(t, ip), holder: holder, ssrc: rand.Uint32(), sequence: 1000}
	e.spec = media.Spec{
		Anchor: must(holder.Allocate(holder.ip, "call")), Call: "call", Epoch: 1, Owner: holder.config.Incarnation,
		Remote: e.at(), RemoteRTCP: e.control.at(), SignalIP: ip,
	}
	return e
}

// call connects two new ends, after edits to their specs.
func (s *site) call(x, y *server, edits ...func(a, b *media.Spec)) (a, b *end) {
	return connect(s.end(x, 101), s.end(y, 102), edits...)
}

func connect(a, b *end, edits ...func(a, b *media.Spec)) (_, _ *end) {
	a.spec.Peer, b.spec.Peer = b.spec.Anchor, a.spec.Anchor
	for _, edit := range edits {
		edit(&a.spec, &b.spec)
	}
	a.install()
	b.install()
	return a, b
}

func (e *end) install() {
	e.t.Helper()
	check(e.t, e.holder.Install(e.spec))
}

// reopenAt installs the end's anchor at its address's new holder.
func (e *end) reopenAt(heir *server) {
	e.t.Helper()
	check(e.t, heir.Hold(e.spec.Anchor.Addr()))
	e.holder = heir
	e.install()
}

func (e *end) next() []byte {
	e.sequence++
	header := rtp.Header{Version: 2, SSRC: e.ssrc, SequenceNumber: e.sequence, Timestamp: uint32(e.sequence) * 160}
	return must((&rtp.Packet{Header: header, Payload: fmt.Appendf(nil, "%160d", e.sequence)}).Marshal())
}

func (e *end) speak() []byte {
	data := e.next()
	e.send(data, e.spec.Anchor)
	return data
}

func (e *end) reaches(other *end) {
	e.t.Helper()
	other.carry(other.spec.Anchor, e.speak)
}

func (e *end) misses(other *end) {
	e.t.Helper()
	e.speak()
	other.hearsNothing()
}

func above(at netip.AddrPort) netip.AddrPort { return netip.AddrPortFrom(at.Addr(), at.Port()+1) }

// behindNAT makes the first end's SDP name an address that its packets do not come from.
func behindNAT(a, _ *media.Spec) {
	a.Remote, a.RemoteRTCP = netip.MustParseAddrPort("192.0.2.1:4000"), netip.MustParseAddrPort("192.0.2.1:4001")
}
