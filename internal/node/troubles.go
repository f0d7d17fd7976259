package node

import (
	"context"
	"fmt"
	"net/netip"
	"os"
	"sync/atomic"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/base/trouble"
)

// The troubles that a node mends or outlasts by itself.
const (
	addressRemoved  trouble.Kind = "address_removed"
	firewallFlushed trouble.Kind = "firewall_flushed"
	diskStalled     trouble.Kind = "disk_stalled"
)

const diskPatience = 2 * time.Second

func onAddressRestored(ip netip.Addr) {
	trouble.Node.Raise(addressRemoved, fmt.Sprintf("the service address %s was missing from its interface and has been put back; keep the network manager off it", ip))
}

func onGateMended() {
	trouble.Node.Raise(firewallFlushed, "something removed rules of the nftables table stayline, and they have been put back")
}

func (in *incarnation) onGateRemade() {
	onGateMended()
	in.gate.Inspect()
}

// watchDisk names a data directory that takes no changes, as while it is frozen for a snapshot.
func (n *node) watchDisk(ctx context.Context) error {
	var touching atomic.Bool
	for began := time.Now(); clock.Pause(ctx, time.Second); {
		if touching.CompareAndSwap(false, true) {
			began = time.Now()
			go func(now time.Time) {
				_ = os.Chtimes(n.cfg.DataDir, now, now) // Only the time that it takes matters.
				touching.Store(false)
			}(began)
		} else if stall := time.Since(began); stall >= diskPatience {
			trouble.Node.Raise(diskStalled, fmt.Sprintf("%s has taken no write for %v", n.cfg.DataDir, stall.Round(time.Second)))
		}
	}
	return nil
}
