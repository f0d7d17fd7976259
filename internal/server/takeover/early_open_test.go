//go:build open

package takeover

import (
	"net/netip"
	"testing"

	"stayline/internal/base/loop/looptest"
	"stayline/internal/cluster"
	"stayline/internal/cluster/lease"
	"stayline/internal/server/part/parttest"
)

// journal/bugs/early-announcement-without-a-fence.md
func TestNoAddressIsDrawnAwayByAFenceThatIsNeverWritten(t *testing.T) {
	view, ip := parttest.View(2), netip.MustParseAddr("192.0.2.1")
	view.Addresses = map[netip.Addr]cluster.Address{ip: {IP: ip, Home: "lost", Holder: 1, Epoch: 1}}
	s := survivor(looptest.New(), view, tally{self: 2})
	s.do.FenceRoot = func(cluster.Server) {}
	s.do.Expect = func(netip.Addr) { t.Error("BUG: the address was announced") }
	s.Reported(lease.Verdict{Kind: lease.Reported, Incarnation: 1})
}
