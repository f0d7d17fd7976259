package sim

import "net/netip"

// hostCut is between one node and one party's host. Only stories set it.
type hostCut struct {
	node *node
	host netip.Addr
	lost traffic
}

// traffic is a set of kinds of packets, by their direction at the node.
type traffic uint8

const (
	sipIn traffic = 1 << iota
	sipOut
	audioIn
	audioOut
)

func (c hostCut) loses(kind traffic, n *node, end netip.AddrPort) bool {
	return c.lost&kind != 0 && c.node == n && c.host == end.Addr()
}
