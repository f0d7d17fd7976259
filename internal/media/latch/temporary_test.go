package latch

import (
	"net/netip"
	"testing"
	"time"

	"stayline/internal/media"
	"stayline/internal/media/packet"
)

func TestAPhoneIsHeardFromANewerTemporaryAddress(t *testing.T) {
	named := netip.MustParseAddrPort("[2001:db8::1]:4000")
	for from, admitted := range map[string]bool{"[2001:db8::2]:4000": true, "[2001:db8::2]:5000": false, "[2001:db8:0:1::2]:4000": false} {
		var l Latch
		var now time.Duration
		talks := func(from netip.AddrPort, ssrc uint32) (admitted bool) {
			for sequence := range uint16(100) {
				now += 20 * time.Millisecond
				admitted = l.AdmitRTP(from, packet.NewRTP(nil, 0, false, sequence, 0, ssrc), false, now)
			}
			return admitted
		}
		l.Expect(&media.Spec{SignalIP: named.Addr(), Remote: named})
		if other := netip.MustParseAddrPort(from); talks(other, 1) != admitted || !talks(named, 2) || talks(other, 3) {
			t.Error(from)
		}
	}
}
