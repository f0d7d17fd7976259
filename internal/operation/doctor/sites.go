package doctor

import (
	"net/netip"
	"slices"

	"stayline/internal/base/config"
	"stayline/internal/base/ident"
	"stayline/internal/cluster"
)

// segment says which of the running servers could not announce this one's addresses.
func (e *exam) segment() {
	const check = "segment"
	if e.node.Addresses.Mode != config.ModeARP {
		return
	}
	var on, off []ident.NodeName
	for _, node := range e.status.Nodes {
		switch other := (cluster.Server{Segments: node.Segments}); {
		case node.Incarnation == 0 || node.Name == e.node.Name:
		case slices.ContainsFunc(e.node.Addresses.Own, func(ip netip.Addr) bool { return !other.OnSegment(ip) }):
			off = append(off, node.Name)
		default:
			on = append(on, node.Name)
		}
	}
	switch own := e.node.Addresses.Own; {
	case len(off) == 0:
	case len(on) == 0:
		e.note(Failure, check, "no other running server is on the subnet of %v, so ARP cannot move them; add one there, or use BGP", own)
	default:
		e.note(Warning, check, "ARP can move %v only to %v, since %v are on another subnet; use BGP to survive the loss of a whole subnet", own, on, off)
	}
}

func (e *exam) sites() {
	for _, site := range e.status.Sites {
		switch check := "site " + site.Name; {
		case site.Down:
			e.note(Warning, check, "it is lost: all of its nodes are down")
		case site.Expendable:
			e.note(OK, check, "its loss would be survived")
		default:
			e.note(Warning, check, "its loss would not be survived: %s", site.Problem)
		}
	}
}
