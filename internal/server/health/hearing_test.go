package health

import (
	"net/netip"
	"testing"
	"time"

	"stayline/internal/media"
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
		{"as the suspension begins", false, []media.Report{report(1, 9.9, 10.4)}},
		{"two together", false, []media.Report{report(2, 15, 15.4), report(1, 15, 15.5)}},
		{"two, while a third goes on", true, []media.Report{report(2, 15, 15.4), report(1, 15, 15.5), report(3, 18, 18), report(1, 15, 20)}},
		{"two, of which one is back later", false, []media.Report{report(2, 15, 15.4), report(1, 15, 15.5), report(2, 18, 18), report(1, 15, 20)}},
		{"two others, later", true, []media.Report{report(1, 12, 12.5), report(2, 15, 15.4), report(3, 15, 15.5), report(1, 12, 20)}},
	} {
		hearing, since := NewHearing(&Outages{suspendedAt: at(10)}), time.Time{}
		for _, r := range c.reports {
			since = hearing.Since(&r)
		}
		if since.IsZero() != c.vouches {
			t.Errorf("%s: it has listened since %v", c.name, since)
		}
	}
}
