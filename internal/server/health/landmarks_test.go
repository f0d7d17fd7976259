package health

import (
	"net/netip"
	"testing"
)

func TestAServerThatKeptItsWorkStopsAwaitingPhonesThatWentDark(t *testing.T) {
	o := newOffice(t, 6, 0)
	o.Ping = func(netip.Addr, func()) {}
	o.Landmarks.awaited, o.Landmarks.lostAt = []netip.Addr{netip.MustParseAddr("192.0.2.99")}, o.loop.Now()
	if o.loop.Advance(2 * followedWithin); o.Entry.StillCutOff {
		t.Error("its next incarnation would get no work")
	}
}
