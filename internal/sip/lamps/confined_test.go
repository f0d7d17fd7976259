package lamps

import (
	"net/netip"
	"testing"
	"time"

	"stayline/internal/cluster"
)

func TestASubscriptionIsShortAtAnAddressThatOnlySomeServersCanHold(t *testing.T) {
	w := newWorld(t, 1)
	w.view.Servers[2] = cluster.Server{Incarnation: 2, Name: "far", Segments: []netip.Prefix{netip.MustParsePrefix("203.0.113.0/24")}}
	w.showView()
	watch := w.device("100", 1).subscribe("dialog", "101", "Expires: 3600")
	w.Advance(fixedInterval + 5*time.Second)
	w.want("its state", watch.state, "terminated;reason=timeout")
}
