package transport

import (
	"net/netip"
	"testing"
)

func TestAFloodFillsOnlyItsOwnShare(t *testing.T) {
	var backlog Backlog
	flooder, entered := netip.MustParseAddr("192.0.2.1"), 0
	for range 1000 {
		if backlog.Enter(flooder, 10) {
			entered++
		}
	}
	turnedAway := 0
	for i := range byte(200) {
		if !backlog.Enter(netip.AddrFrom4([4]byte{198, 51, 100, i}), 10) {
			turnedAway++
		}
	}
	// One in 4,096 sources shares the flooder's count.
	if backlog.Leave(flooder); entered != 10 || turnedAway > 5 || !backlog.Enter(flooder, 10) {
		t.Errorf("%d of the flood entered, and %d others did not", entered, turnedAway)
	}
}
