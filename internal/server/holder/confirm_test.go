package holder

import (
	"net/netip"
	"testing"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	"stayline/internal/cluster/peer"
	"stayline/internal/media"
)

func TestAHoldIsNotConfirmedWhileAFarLastHolderMayRelay(t *testing.T) {
	const far = 70 * time.Millisecond
	for name, c := range map[string]struct {
		roundTrip, held, wait time.Duration
		holds                 bool
	}{
		"just moved":       {far, 0, media.PermitTime(far), true},
		"moved long since": {far, media.YieldTime, 0, true},
		"in one site":      {time.Millisecond, 0, 0, true},
		"no hold":          {far, 0, 0, false},
	} {
		t.Run(name, func(t *testing.T) {
			m := newMover()
			m.RoundTrip, m.View.Addresses[m.ip] = c.roundTrip, cluster.Address{IP: m.ip, Holder: leaver, Epoch: 2, Planned: true}
			m.addresses.held[m.ip] = heldAddress{epoch: 2, inherited: m.Now().Add(-c.held)}
			began, waited := m.Now(), time.Duration(-1)
			m.orders.Tell = func(ident.Incarnation, peer.ToOwner) { waited = m.Now().Sub(began) }
			at := netip.AddrPortFrom(m.ip, 10000)
			m.orders.confirm(peer.ToHolder{IP: m.ip, Install: &media.Spec{Anchor: at, Peer: at, Holds: c.holds}}, nil)
			if m.loop.Advance(time.Second); waited != c.wait {
				t.Errorf("answered after %v, want %v", waited, c.wait)
			}
		})
	}
}
