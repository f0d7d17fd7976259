package health

import (
	"net/netip"
	"testing"
	"time"

	"stayline/internal/base/config"
	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	"stayline/internal/media"
	"stayline/internal/server/part"
)

func TestSuspendedServerVouchesForAStopUnlessACutWouldLookTheSame(t *testing.T) {
	start := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	at := func(seconds float64) time.Time { return start.Add(time.Duration(seconds * float64(time.Second))) }
	report := func(port uint16, last, made float64) media.Report {
		return media.Report{Anchor: netip.AddrPortFrom(netip.Addr{}, port), At: at(made), Heard: true, Quiet: at(made).Sub(at(last)), Began: at(made).Sub(start)}
	}
	for _, c := range []struct {
		name    string
		vouches bool
		reports []media.Report
	}{
		{"one stop", true, []media.Report{report(1, 15, 15.5)}},
		{"as the suspension begins", false, []media.Report{report(1, 13.9, 14.4)}},
		{"one, when ARP may have run out", false, []media.Report{report(1, 21, 21.5)}},
		{"the same, while another goes on", true, []media.Report{report(1, 21, 21.5), report(2, 21.5, 21.5), report(1, 21, 25)}},
		{"two together", false, []media.Report{report(2, 15, 15.4), report(1, 15, 15.5)}},
		{"two, while a third goes on", true, []media.Report{report(2, 15, 15.4), report(1, 15, 15.5), report(3, 18, 18), report(1, 15, 20)}},
		{"two, of which one is back later", false, []media.Report{report(2, 15, 15.4), report(1, 15, 15.5), report(2, 18, 18), report(1, 15, 20)}},
		{"two others, later", true, []media.Report{report(1, 14.3, 14.8), report(2, 15, 15.4), report(3, 15, 15.5), report(1, 14.3, 20)}},
	} {
		env := &part.Env{View: &cluster.View{Servers: map[ident.Incarnation]cluster.Server{0: {Mode: config.ModeARP}}}}
		witness, since := NewWitness(&Outages{Env: env, suspendedAt: at(14)}, func(netip.AddrPort) {}), time.Time{}
		for _, r := range c.reports {
			since = witness.Since(&r)
		}
		if since.IsZero() != c.vouches {
			t.Errorf("%s: it has listened since %v", c.name, since)
		}
	}
}
