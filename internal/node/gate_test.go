package node

import (
	"log/slog"
	"testing"
	"time"

	"github.com/vishvananda/netlink"

	"stayline/internal/base/nettest"
	"stayline/internal/cluster/warden"
)

func TestANodeThatBeganWithTheKernelsGateWaitsUntilItHasThatAgain(t *testing.T) {
	if !nettest.Isolate(t) {
		return
	}
	page, err := warden.NewPage()
	nettest.Must(t, err)
	n := &node{log: slog.New(slog.DiscardHandler), page: page}
	nettest.Must(t, n.checkGate())
	lo := &netlink.Device{LinkAttrs: netlink.LinkAttrs{Name: "lo"}}
	nettest.Must(t, netlink.LinkSetDown(lo))
	mend := time.AfterFunc(2*rejoinPause, func() { _ = netlink.LinkSetUp(lo) }) // A failure would show as a hang.
	defer mend.Stop()
	keeper := n.awaitGate(t.Context())
	defer keeper.Close()
	nettest.Must(t, keeper.Unavailable())
}
