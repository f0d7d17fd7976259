package node

import (
	"context"
	"net/netip"
	"slices"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/cluster"
	"stayline/internal/operation/setup"
)

func (n *node) place() cluster.Place { return cluster.Place{Site: n.cfg.Site, Rack: n.cfg.Rack} }

// followSegments tells of the subnets whenever the interface has gained one, until ctx ends. A reading without any new one
// is passed over, since an address that is missing for a moment does not move the machine.
func followSegments(ctx context.Context, known []netip.Prefix, read func() []netip.Prefix, tell func([]netip.Prefix)) {
	for clock.Pause(ctx, time.Second) {
		if found := read(); slices.ContainsFunc(found, func(subnet netip.Prefix) bool { return !slices.Contains(known, subnet) }) {
			known = found
			tell(found)
		}
	}
}

func (in *incarnation) setSegments(segments []netip.Prefix) {
	in.loop.Post(func() { in.server.SetSegments(segments) })
}

func (n *node) segments() []netip.Prefix {
	if !n.cfg.Addresses.StayInSubnet() {
		return nil
	}
	networks, err := setup.Networks()
	if err != nil {
		n.log.Warn("cannot list this machine's subnets, so it may be given addresses of others", "error", err)
	}
	return setup.Segments(n.cfg.Addresses, networks)
}
