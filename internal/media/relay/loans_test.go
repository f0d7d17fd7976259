package relay

import (
	"net/netip"
	"testing"
	"time"

	"stayline/internal/base/clock"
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
