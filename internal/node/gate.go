package node

import (
	"context"
	"fmt"

	"stayline/internal/base/clock"
	"stayline/internal/base/config"
	"stayline/internal/base/trouble"
	"stayline/internal/cluster/gate"
)

// gateMissing says that a server stays out of the cluster, since the kernel cannot enforce its lease.
const gateMissing trouble.Kind = "gate_missing"

func (n *node) checkGate() error {
	keeper := gate.New(gate.Config{Interface: n.cfg.Addresses.Interface, Log: n.log})
	defer keeper.Close()
	missing := keeper.Unavailable()
	switch {
	case missing == nil:
		n.gated = true
	case n.cfg.KernelGate == config.GateRequired:
		return fmt.Errorf("the kernel cannot enforce the lease: %w; grant CAP_NET_ADMIN, or set kernel_gate: optional to run without it", missing)
	default:
		n.log.Warn("running without the kernel's gate: a process that freezes just before a send may send once after its lease", "reason", missing)
	}
	return nil
}

// awaitGate returns the gate of a new incarnation. A node that began with the kernel's gate never goes on without, so it
// tries until it has that again or ctx ends.
func (n *node) awaitGate(ctx context.Context) *gate.Keeper {
	for first := true; ; first = false {
		keeper := gate.New(gate.Config{Interface: n.cfg.Addresses.Interface, Until: &n.page.Until, OnMended: onGateMended, Log: n.log})
		missing := keeper.Unavailable()
		if missing == nil || !n.gated {
			return keeper
		}
		if first {
			n.log.Warn("the kernel's gate is missing; rejoining once it is back", "reason", missing)
		}
		trouble.Node.Raise(gateMissing, "it takes no work until it has its gate: "+missing.Error())
		if !clock.Pause(ctx, rejoinPause) {
			return keeper
		}
	}
}
