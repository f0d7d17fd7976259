package lease

import (
	"net/netip"
	"testing"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/base/ident"
	"stayline/internal/cluster"
)

const manyServers = 100

func TestAHundredServersHaveTheDefaultLease(t *testing.T) {
	if l := (length{configured: Default, servers: manyServers}); l.base() != Default {
		t.Errorf("it is %v", l.base())
	}
}

// Every renewal comes late enough to be suspected, as on a crowded machine.
func TestSuspicionsDoNotMultiplyAGrantorsWork(t *testing.T) {
	const interval = 20
	now, view := clock.Boot(time.Hour), &cluster.View{Last: manyServers, Servers: map[ident.Incarnation]cluster.Server{}}
	for inc := range view.Last {
		view.Servers[inc+1] = cluster.Server{Incarnation: inc + 1}
	}
	grantor := NewGrantorCore("m", 1, now)
	grantor.SetView(now, view)
	var renewals, granted, sent, suspected int
	for ms := range 1000 {
		now = now.Add(time.Millisecond)
		var batch []Received
		for inc := ident.Incarnation(1 + ms%interval); inc <= manyServers; inc += interval {
			r := Renewal{Incarnation: inc, GrantorRun: 1, Sent: now, Base: Default, Lease: Default, Holding: true}
			batch = append(batch, Received{netip.AddrPortFrom(netip.IPv6Loopback(), uint16(inc)), r})
		}
		effects := grantor.Receive(now, batch...)
		renewals, sent, suspected = renewals+len(batch), sent+len(effects.Send), suspected+len(effects.Silent)
		for _, status := range effects.Send {
			if status.Message.Granted == Default && status.Message.Echo == now {
				granted++
			}
		}
	}
	if granted != renewals || suspected < renewals/2 || sent > renewals*3/2 {
		t.Errorf("%d renewals had %d grants and %d suspicions, in %d statuses", renewals, granted, suspected, sent)
	}
}
