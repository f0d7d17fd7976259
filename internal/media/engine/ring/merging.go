package ring

import (
	"fmt"
	"slices"

	"github.com/safchain/ethtool"
	"github.com/vishvananda/netlink"
)

// Merging is a feature of an interface by which the kernel joins datagrams that arrive together and have no socket.
// A ring would take them for one packet.
type Merging struct{ Interface, Feature string }

// FindMerging looks at an interface and at those below it, such as a VLAN's parent and a bond's members.
func FindMerging(name string) ([]Merging, error) {
	top, err := netlink.LinkByName(name)
	if err != nil {
		return nil, fmt.Errorf("interface %s: %w", name, err)
	}
	links, err := netlink.LinkList()
	if err != nil {
		return nil, err
	}
	tool, err := ethtool.NewEthtool()
	if err != nil {
		return nil, err
	}
	defer tool.Close()
	var found []Merging
	for _, link := range stackOf(top, links) {
		on, err := tool.Features(link.Attrs().Name)
		if err != nil {
			return nil, fmt.Errorf("features of %s: %w", link.Attrs().Name, err)
		}
		for _, feature := range []string{"rx-udp-gro-forwarding", "rx-gro-list"} {
			if on["rx-gro"] && on[feature] {
				found = append(found, Merging{link.Attrs().Name, feature})
			}
		}
	}
	return found, nil
}

func stackOf(top netlink.Link, links []netlink.Link) []netlink.Link {
	stack := []netlink.Link{top}
	for i := 0; i < len(stack); i++ {
		upper := stack[i].Attrs()
		// A veth's "parent" is its peer, and one in another namespace has an index of that namespace.
		hasParent := stack[i].Type() != "veth" && upper.NetNsID < 0
		for _, link := range links {
			below := link.Attrs().MasterIndex == upper.Index || hasParent && link.Attrs().Index == upper.ParentIndex
			if below && !slices.Contains(stack, link) {
				stack = append(stack, link)
			}
		}
	}
	return stack
}
