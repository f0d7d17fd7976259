package node

import (
	"net/netip"

	"stayline/internal/cluster"
	"stayline/internal/operation/setup"
)

func (n *node) place() cluster.Place { return cluster.Place{Site: n.cfg.Site, Rack: n.cfg.Rack} }

func (n *node) segments() []netip.Prefix {
	networks, err := setup.Networks()
	if err != nil {
		n.log.Warn("cannot list this machine's subnets, so it may be given addresses of others", "error", err)
	}
	return setup.Segments(n.cfg.Addresses, networks)
}
