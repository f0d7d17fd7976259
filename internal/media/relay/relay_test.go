package relay

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	model "github.com/prometheus/client_model/go"

	"stayline/internal/base/config"
	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	"stayline/internal/media"
	"stayline/internal/media/link"
	"stayline/internal/media/packet"
)

func count(c prometheus.Counter) float64 {
	var m model.Metric
	_ = c.Write(&m) // A counter's never fails.
	return m.GetCounter().GetValue()
}

// counts waits until repeating an action has raised the counter.
func counts(t *testing.T, c prometheus.Counter, action func()) {
	t.Helper()
	before := count(c)
	eventually(t, "the counter rose", func() bool {
		action()
		return count(c) > before
	})
}

func receiverReport(sender, about uint32) []byte {
	report := binary.BigEndian.AppendUint32([]byte{0x81, 201, 0, 7}, sender)
	return append(binary.BigEndian.AppendUint32(report, about), make([]byte, 20)...)
}

func TestRelaysBothWays(t *testing.T) {
	for name, across := range map[string]bool{"one server": false, "two servers": true} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			x := s.server()
			y := x
			if across {
				y = s.server()
			}
			a, b := s.call(x, y)
			a.reaches(b)
			b.reaches(a)
			b.control.carry(above(b.spec.Anchor), func() []byte {
				report := receiverReport(a.ssrc, b.ssrc)
				a.control.send(report, above(a.spec.Anchor))
				return report
			})
			if marked := x.gate.marked.Load(); int(marked) < 2*len(x.crew.threads)+2 {
				t.Errorf("%d sockets were marked; want the link's, RTP's and RTCP's", marked)
			}
		})
	}
}

func TestClosedGateSendsNothingThenOrLater(t *testing.T) {
	s := newSite(t)
	a, b := s.call(s.server(), s.server())
	a.reaches(b)
	for _, shut := range []*server{a.holder, b.holder} {
		shut.gate.closed.Store(true)
		a.misses(b)
		shut.gate.closed.Store(false)
		b.hearsNothing()
		a.reaches(b)
	}
}

func TestFreezeFlushesNothing(t *testing.T) {
	s := newSite(t)
	x := s.server()
	a, b := s.call(x, x)
	survivesFreeze(a, b, x)
	a, b = s.call(s.server(), x)
	survivesFreeze(a, b, x)
}

// frozen stops a server's lanes until what is sent meanwhile is stale.
func (srv *server) frozen(meanwhile func()) {
	for _, l := range srv.crew.lanes {
		l.mu.Lock()
	}
	meanwhile()
	time.Sleep(2 * staleAfter)
	for _, l := range srv.crew.lanes {
		l.mu.Unlock()
	}
}

func survivesFreeze(a, b *end, x *server) {
	a.t.Helper()
	a.reaches(b)
	x.frozen(func() {
		for range 5 {
			a.speak()
		}
	})
	b.hearsNothing()
	a.reaches(b)
}

func TestFencedAndOlderSendersAreRefused(t *testing.T) {
	tests := map[string]struct {
		reason string
		outdo  func(s *site, a, b *end)
	}{
		"fenced": {"fenced", func(s *site, a, b *end) { s.change(fence(a.holder), b.holder) }},
		"older call epoch": {"older_epoch", func(_ *site, _, b *end) {
			b.spec.Epoch++
			b.install()
		}},
		"older address epoch": {"older_epoch", func(s *site, a, b *end) { s.change(move(a.holder.ip, b.holder, false), b.holder) }},
	}
	for name, test := range tests {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			a, b := s.call(s.server(), s.server())
			a.reaches(b)
			test.outdo(s, a, b)
			counts(t, link.Refused.WithLabelValues(test.reason), func() { a.misses(b) })
		})
	}
}

func TestHandoverLetsOnlyTheLastEpochThrough(t *testing.T) {
	s := newSite(t)
	a, b := s.call(s.server(), s.server())
	b.spec.Epoch, b.spec.Planned = 2, true
	b.install()
	a.reaches(b)
	b.spec.Epoch = 3
	b.install()
	a.misses(b)
}

func TestOnlyThePeerIsHeard(t *testing.T) {
	s := newSite(t)
	x := s.server()
	a, b := s.call(x, x)
	c := s.end(x, 103)
	c.spec.Peer = b.spec.Anchor
	c.install()
	c.misses(b)
	b.spec.Peer = c.spec.Anchor
	b.install()
	c.reaches(b)
	a.misses(b)
	b.spec.Mute = true
	b.install()
	c.misses(b)
	b.reaches(c)
}

func TestHeirReachesASilentPhoneBehindNAT(t *testing.T) {
	s := newSite(t)
	x, y := s.server(), s.server()
	a, b := s.call(x, y, behindNAT)
	a.reaches(b)
	a.spec.Learnt = x.reported(t, a.spec.Anchor, func(r media.Report) bool { return r.Learnt.Source == a.at() }).Learnt

	x.gate.closed.Store(true) // Like a frozen process, it keeps its ports.
	s.change(fence(x), y)
	s.change(move(x.ip, y, false), y)
	a.spec.Epoch, b.spec.Epoch = 2, 2
	a.reopenAt(y)
	b.install()
	b.reaches(a)
	a.reaches(b)
	y.reported(t, a.spec.Anchor, func(r media.Report) bool { return r.Heard })
}

func TestDrainLosesNoPacket(t *testing.T) {
	s := newSteppedSite(t)
	x, y, z := s.server(), s.server(), s.server()
	a, b := s.call(x, y)
	s.clock.carries(a, b)
	s.clock.carries(b, a)
	first := map[*end]uint16{a: b.sequence + 1, b: a.sequence + 1}
	for _, step := range []func(){
		func() { x.Release(x.ip, 0) },
		func() { s.change(move(x.ip, z, true), x) },
		func() { z.SetView(s.view) },
		func() { check(t, z.Hold(x.ip)) },
		func() { y.SetView(s.view) },
		func() { a.reopenAt(z) },
	} {
		step()
		a.speak()
		b.speak()
		s.clock.pass(3 * tick)
	}
	for listener, from := range first {
		heard := map[uint16]bool{}
		for data, _ := s.clock.receive(listener.port); data != nil; data, _ = s.clock.receive(listener.port) {
			heard[packet.RTP(data).Sequence()-from] = true
		}
		if len(heard) != 6 {
			t.Errorf("of packets 0 to 5, %s heard %v", listener.at(), heard)
		}
	}
}

func TestNoAudioGoesToTheClustersOwnPorts(t *testing.T) {
	s := newSite(t)
	x, y := s.server(), s.server()
	a, b := s.call(x, x)
	for _, own := range []netip.AddrPort{
		netip.AddrPortFrom(y.ip, 5060), netip.AddrPortFrom(y.ip, 20000), y.config.Endpoint.For(ident.Grantor),
	} {
		victim := port{t, must(net.ListenUDP("udp4", net.UDPAddrFromAddrPort(own)))}
		b.spec.Remote = own
		b.install()
		counts(t, toOwnPort, func() { a.speak() })
		victim.hearsNothing()
		victim.Close()
	}
	b.port = listen(t, y.config.Endpoint.Addr())
	b.spec.Remote = b.at()
	b.install()
	a.reaches(b)
}

func TestAnchorsLife(t *testing.T) {
	s := newSite(t)
	x := s.server(func(c *Config) { c.Media = config.Media{FirstPort: 20001, LastPort: 20008} })
	at := func(port uint16) netip.AddrPort { return netip.AddrPortFrom(x.ip, port) }
	want := func(what string, got, wanted error) {
		t.Helper()
		if !errors.Is(got, wanted) {
			t.Fatalf("%s: %v, want %v", what, got, wanted)
		}
	}
	x.Reserve([]netip.AddrPort{at(20002)})
	spec := media.Spec{Anchor: at(20004), Call: "one", Epoch: 2, Owner: 1}
	unclaimed := spec
	unclaimed.Unclaimed = true
	want("reopening before the claim", x.Install(unclaimed), nil)
	want("reopening", x.Install(spec), nil)
	want("reopening after the claim", x.Install(unclaimed), media.ErrStale)
	if got := must(x.Allocate(x.ip, "call")); got != at(20006) {
		t.Fatalf("allocated %s, want the only free anchor", got)
	}
	_, err := x.Allocate(x.ip, "call")
	want("a fourth anchor", err, media.ErrFull)
	want("an older epoch", x.Install(media.Spec{Anchor: spec.Anchor, Call: "one", Epoch: 1}), media.ErrStale)
	x.Remove(spec.Anchor, "one", 1)
	x.Remove(spec.Anchor, "two", 2)
	want("another call", x.Install(media.Spec{Anchor: spec.Anchor, Call: "two", Epoch: 3}), media.ErrTaken)
	x.Remove(spec.Anchor, "one", 2)
	want("an older epoch after removal", x.Install(media.Spec{Anchor: spec.Anchor, Call: "one", Epoch: 1}), media.ErrStale)
	if got := must(x.Allocate(x.ip, "call")); got != spec.Anchor {
		t.Fatalf("allocated %s, want the freed anchor", got)
	}
	x.Release(x.ip, 0)
	want("a released address", x.Install(spec), media.ErrNotHeld)
}

func TestAnchorOutlivesItsOwnersFenceForATime(t *testing.T) {
	s := newSite(t)
	x, owner := s.server(), s.server()
	a, b := s.call(x, x, func(a, _ *media.Spec) { a.Owner = owner.config.Incarnation })
	s.change(fence(owner))
	age := func(by time.Duration) {
		for anchor := range x.anchors.All() {
			x.Relay.mu.Lock()
			anchor.expires -= by
			x.Relay.mu.Unlock()
			x.expire(anchor, x.now())
		}
	}
	age(2 * reserveTime) // Nobody can claim its calls while the ledger stands still.
	a.reaches(b)
	s.change(func(v *cluster.View) { delete(v.Servers, owner.config.Incarnation) })
	age(reserveTime / 2)
	a.reaches(b)
	age(reserveTime)
	a.misses(b)
	if err := x.Install(media.Spec{Anchor: b.spec.Anchor, Call: "other"}); !errors.Is(err, media.ErrTaken) {
		t.Errorf("the live owner's anchor was removed too: %v", err)
	}
}

func TestAPromisedPortOutlastsAStallOfTheLedger(t *testing.T) {
	x := newSite(t).server(func(c *Config) { c.Media.FirstPort, c.Media.LastPort = 20000, 20399 })
	promise := func(name string) (specs []media.Spec) {
		for i := range 40 {
			id := ident.CallID(fmt.Sprint(name, i))
			specs = append(specs, media.Spec{Anchor: must(x.Allocate(x.ip, id)), Call: id, Epoch: 1, Owner: 1})
		}
		return specs
	}
	waiting := promise("waiting")
	for range 5 {
		for anchor := range x.anchors.All() {
			x.Relay.mu.Lock()
			anchor.expires -= reserveTime + time.Second
			x.Relay.mu.Unlock()
			x.expire(anchor, x.now())
		}
	}
	for _, spec := range append(promise("later"), waiting...) {
		check(t, x.Install(spec))
	}
}

func BenchmarkReopen1400(b *testing.B) {
	s := &site{net: [2]byte{251, 1}}
	c := Config{Incarnation: 1, Endpoint: ident.Endpoint{AddrPort: netip.AddrPortFrom(s.ip(1), 7000)}, Gate: &testGate{}, SIP: usualSIP}
	for b.Loop() {
		b.StopTimer()
		r := must(Start(b.Context(), c))
		b.StartTimer()
		check(b, r.Hold(s.ip(11)))
		for i := range uint16(1400) {
			check(b, r.Install(media.Spec{Anchor: netip.AddrPortFrom(s.ip(11), 10000+14*i), Call: "call", Epoch: 1}))
		}
		b.StopTimer()
		r.Close()
		b.StartTimer()
	}
}
