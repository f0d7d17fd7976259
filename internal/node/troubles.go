package node

import (
	"context"
	"fmt"
	"net/netip"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/base/ident"
	"stayline/internal/base/trouble"
)

// The troubles that a node mends or outlasts by itself.
const (
	addressRemoved  trouble.Kind = "address_removed"
	firewallFlushed trouble.Kind = "firewall_flushed"
	grantorSilent   trouble.Kind = "grantor_silent"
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

// watchGrantors returns a function that names a member which votes and yet answers no renewal. One that is starting
// or has just died looks the same for a moment.
func (n *node) watchGrantors() func(unanswering []ident.NodeName) {
	const patience = 5 * time.Second
	type spell struct{ since, last time.Time }
	spells := map[ident.NodeName]spell{}
	return func(unanswering []ident.NodeName) {
		for _, member := range n.store.Status() {
			if !member.Led || !slices.Contains(unanswering, member.Name) {
				continue
			}
			s, now := spells[member.Name], time.Now()
			if now.Sub(s.last) > 2*time.Second {
				s.since = now
			}
			if spells[member.Name] = (spell{s.since, now}); now.Sub(s.since) > patience {
				trouble.Node.Raise(grantorSilent, fmt.Sprintf("%s answers no renewal of the lease at UDP %v", member.Name, member.Endpoint.For(ident.Grantor)))
			}
		}
	}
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
