package latch

import (
	"net/netip"
	"testing"
	"time"

	"stayline/internal/media"
	"stayline/internal/media/packet"
)

func TestAnAddressThatSignallingCannotShowIsAdmittedOnlyAsAllowedAndGivesWay(t *testing.T) {
	named := netip.MustParseAddrPort("192.168.7.1:4000")
	for _, c := range []struct {
		translated media.Translated
		from       string
		admitted   bool
	}{
		{media.Untranslated, "203.0.113.1:4000", false},
		{media.FromSamePort, "203.0.113.1:4000", true},
		{media.FromSamePort, "203.0.113.1:5000", true},
		{media.FromAnyPort, "203.0.113.1:5000", true},
	} {
		var l Latch
		var now time.Duration
		talks := func(from netip.AddrPort, ssrc uint32) (admitted bool) {
			for sequence := range uint16(100) {
				now += 20 * time.Millisecond
				admitted = l.AdmitRTP(from, packet.NewRTP(nil, 0, false, sequence, 0, ssrc), false, now)
			}
			return admitted
		}
		l.Expect(&media.Spec{SignalIP: netip.MustParseAddr("2001:db8::1"), Remote: named, Translated: c.translated})
		if talks(netip.MustParseAddrPort(c.from), 1) != c.admitted || !talks(named, 2) || talks(netip.MustParseAddrPort(c.from), 3) {
			t.Errorf("%+v", c)
		}
	}
}
