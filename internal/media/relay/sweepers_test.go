package relay

import (
	"net/netip"
	"slices"
	"testing"

	"stayline/internal/base/config"
	"stayline/internal/media"
)

func TestASweeperDoesNotGetTheAudioOfASilentEnd(t *testing.T) {
	s := newSite(t)
	x := s.server(func(c *Config) { c.Media = config.Media{FirstPort: 20000, LastPort: 20015} })
	a, b := s.call(x, x, behindNAT, func(a, _ *media.Spec) { a.Translated = media.FromAnyPort })
	sweeper, pooled := *a, *a
	sweeper.port, sweeper.ssrc, pooled.port = listen(t, s.ip(201)), a.ssrc+1, listen(t, s.ip(202))
	eventually(t, "the sweep is noticed", func() bool {
		for port := uint16(20000); port < 20015; port += 2 {
			if to := netip.AddrPortFrom(x.ip, port); !slices.Contains([]netip.AddrPort{a.spec.Anchor, b.spec.Anchor}, to) {
				sweeper.send(sweeper.next(), to)
			}
		}
		return x.lineup.sweepers.has(s.ip(201), x.now())
	})
	for range 20 {
		sweeper.speak()
	}
	sweeper.misses(b)
	b.misses(&sweeper)
	pooled.reaches(b)
	b.reaches(&pooled)
	if x.lineup.sweepers.has(s.ip(201), x.now()+sweeperFor) {
		t.Error("it is never forgiven")
	}
}

func TestAudioThatHasNowhereToGoIsReportedUntilItsEndIsFound(t *testing.T) {
	s := newSite(t)
	x := s.server()
	a, b := s.call(x, x, func(a, _ *media.Spec) { a.Remote = netip.MustParseAddrPort("192.168.1.9:4000") })
	unfound := func() bool {
		x.Ask(a.spec.Anchor)
		return x.reported(t, a.spec.Anchor, func(media.Report) bool { return true }).Unfound > 0
	}
	eventually(t, "the report", func() bool { b.speak(); return unfound() })
	a.reaches(b)
	eventually(t, "its end", func() bool { return !unfound() })
}
