package relay

import (
	"net/netip"
	"testing"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	"stayline/internal/media"
)

// newLentCall has lost the holder of its first end, whose address is lent to a standby.
func newLentCall(t *testing.T) (s *site, standby *server, a, b *end) {
	s = newSteppedSite(t)
	lost, other, standby := s.server(), s.server(), s.server()
	a, b = s.call(lost, other)
	lost.gate.closed.Store(true)
	other.Lend(lost.ip, lost.config.Incarnation, standby.config.Incarnation)
	check(t, standby.StandIn(lost.ip, clock.BootNow().Add(time.Hour)))
	a.holder = standby
	a.install()
	s.clock.carries(a, b)
	s.clock.carries(b, a)
	return s, standby, a, b
}

func TestAStandbyRelaysOnlyWhileItsLoanRuns(t *testing.T) {
	s, standby, a, b := newLentCall(t)
	check(t, standby.StandIn(a.spec.Anchor.Addr(), clock.BootNow()))
	s.clock.drops(a, b)
	s.clock.drops(b, a)
	a.spec.Music.On = true
	a.install()
	a.hearsNothing()
}

func TestAStandbysAudioGoesOnThroughTheFenceAndTheReopening(t *testing.T) {
	s, standby, a, b := newLentCall(t)
	ip, lost := a.spec.Anchor.Addr(), s.all[0]
	s.change(fence(lost))
	s.change(inherit(ip, lost, standby), b.holder) // The standby's view is late.
	s.clock.carries(a, b)
	s.change(inherit(ip, lost, standby))
	check(t, standby.Hold(ip))
	standby.StandDown(ip)
	b.spec.Epoch, b.spec.Unclaimed = 2, true
	b.install()
	s.clock.carries(a, b)
	s.clock.carries(b, a)
	standby.reported(t, a.spec.Anchor, func(r media.Report) bool { return r.Heard })
}

func inherit(ip netip.Addr, from, to *server) func(*cluster.View) {
	return func(v *cluster.View) {
		v.Addresses[ip] = cluster.Address{IP: ip, Holder: to.config.Incarnation, Epoch: 2, From: from.config.Incarnation}
	}
}

// BenchmarkRoutesForALostSite is what a survivor's relay is told when 50 of 100 servers go.
func BenchmarkRoutesForALostSite(b *testing.B) {
	s, view := &site{net: [2]byte{251, 2}}, &cluster.View{Servers: map[ident.Incarnation]cluster.Server{}, Addresses: map[netip.Addr]cluster.Address{}}
	for view.Last < 100 {
		view.Last++
		view.Servers[view.Last] = cluster.Server{Incarnation: view.Last, Endpoint: ident.Endpoint{AddrPort: netip.AddrPortFrom(s.ip(int(view.Last)), 7000)}}
		for n := range byte(4) {
			ip := netip.AddrFrom4([4]byte{127, 251, 3 + n, byte(view.Last)})
			view.Addresses[ip] = cluster.Address{IP: ip, Holder: view.Last, Epoch: 1}
		}
	}
	for b.Loop() {
		b.StopTimer()
		r := must(Start(b.Context(), Config{Incarnation: 1, Endpoint: view.Servers[1].Endpoint, Gate: &testGate{}, SIP: usualSIP}))
		r.SetView(view)
		b.StartTimer()
		for ip, address := range view.Addresses {
			if address.Holder > 50 {
				r.Lend(ip, address.Holder, address.Holder-50)
				r.Await(address.Holder)
			}
		}
		b.StopTimer()
		r.Close()
		b.StartTimer()
	}
}
