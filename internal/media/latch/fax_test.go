package latch

import (
	"net/netip"
	"testing"
	"time"

	"stayline/internal/media"
)

func TestFaxBehindNATKeepsItsSourceThroughSilence(t *testing.T) {
	office := netip.MustParseAddr("198.51.100.1")
	audio, fax, neighbour := netip.AddrPortFrom(office, 1000), netip.AddrPortFrom(office, 2000), netip.AddrPortFrom(office, 3000)
	var l Latch
	l.Expect(&media.Spec{SignalIP: office, Remote: netip.MustParseAddrPort("192.0.2.9:4000")})
	l.latch(audio, stream{})
	l.Expect(&media.Spec{SignalIP: office, Remote: netip.MustParseAddrPort("192.0.2.9:4100"), Fax: true})
	for i, from := range []netip.AddrPort{netip.MustParseAddrPort("203.0.113.1:2000"), audio, fax, neighbour, fax} {
		if l.AdmitFax(from, time.Duration(i)*time.Minute) != (from == fax) {
			t.Errorf("packet %d, from %s", i, from)
		}
	}
}
