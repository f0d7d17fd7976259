package health

import (
	"net/netip"
	"testing"
	"time"

	"stayline/internal/base/loop"
	"stayline/internal/call"
	"stayline/internal/cluster"
)

// The server's own phones are switched off, and it then gets another's address in a drain.
func TestAnAbsenceSparesTheTimeInWhichAnAddressWasServedElsewhere(t *testing.T) {
	own, given := netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("192.0.2.2")
	for name, c := range map[string]struct {
		movedAfter, heardAfter time.Duration
		giverInDoubt           bool
		// want is how long the given address was out of reach; -1 for as long as the server's own.
		want time.Duration
	}{
		"heard soon after the move":        {4 * time.Second, time.Second, false, 0},
		"heard long after the move":        {4 * time.Second, 3 * time.Second, false, 3 * time.Second},
		"the giver had no answer either":   {4 * time.Second, time.Second, true, -1},
		"the giver had no time to find so": {0, 4 * time.Second, false, -1},
	} {
		t.Run(name, func(t *testing.T) {
			p, told := newProber(t, cutOffEnds), map[netip.Addr]time.Duration{}
			p.View.Addresses[own] = cluster.Address{IP: own, Holder: p.Self}
			a := NewAbsence(p.Env, p.Outages, p.Reach, func(e call.Unreached) {
				for _, ip := range e.IPs {
					told[ip] = e.Until.Sub(e.Since)
				}
			})
			loop.Every(p.loop, ProbeEvery, a.Check)
			p.loop.Advance(5 * time.Second)
			p.connected = false
			p.loop.Advance(c.movedAfter)
			handover := cluster.Handover{At: p.Now()}
			if c.giverInDoubt {
				handover.MissedUntil = p.Now()
			}
			p.View.Addresses[given] = cluster.Address{IP: given, Holder: p.Self, Epoch: 2, Planned: true, Handover: handover}
			p.loop.Advance(c.heardAfter)
			p.received++
			late := a.Before(given, p.Now())
			if c.want < 0 {
				c.want = told[own]
			}
			if told[own] < c.movedAfter+c.heardAfter || told[given] != c.want || late.To.Sub(late.From) != c.want {
				t.Errorf("the calls were told of %v, and a message is late by %v; want %v for %v", told, late.To.Sub(late.From), c.want, given)
			}
		})
	}
}
