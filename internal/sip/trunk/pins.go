package trunk

import (
	"cmp"
	"net/netip"
	"slices"

	"stayline/internal/base/ident"
	"stayline/internal/base/inet"
	"stayline/internal/cluster"
	"stayline/internal/provision/directory"
)

// choosePins returns the address that each trunk should have: the operator's choice if it will last, else
// the present one if that will, else the one whose holder has the fewest trunks. Servers with the same view
// choose alike, and conditional writes settle the rest. A trunk keeps off a server that its carrier does not answer.
func choosePins(view *cluster.View, trunks []directory.Trunk) map[string]netip.Addr {
	pins := make(map[string]netip.Addr, len(trunks))
	byAddress, byHolder := map[netip.Addr]int{}, map[ident.Incarnation]int{}
	pin := func(name string, ip netip.Addr) {
		pins[name] = ip
		byAddress[ip]++
		byHolder[view.Addresses[ip].Holder]++
	}
	lasts := func(ip netip.Addr) bool { return view.Reachable(ip) && !view.Leaving(ip) }
	families := map[string]netip.Addr{}
	inFamily := func(name string, ip netip.Addr) bool { // A trunk needs an owner even if no address suits.
		return inet.SameFamily(ip, families[name]) || !view.HasFamily(families[name])
	}
	suits := func(name string, ip netip.Addr) bool { return inFamily(name, ip) && !view.MissedAt(ip, name) }
	stays := func(name string, ip netip.Addr) bool { // An address that can move leaves such a server, and takes the trunk along.
		return lasts(ip) && inFamily(name, ip) && (!view.MissedAt(ip, name) || ip == view.Trunks[name].IP && view.CanMove(view.Addresses[ip]))
	}
	var loose []string
	for _, trunk := range trunks {
		chosen, _ := netip.ParseAddr(trunk.Address)
		families[trunk.Name] = familyOf(view, &trunk)
		switch present := view.Trunks[trunk.Name].IP; {
		case stays(trunk.Name, chosen):
			pin(trunk.Name, chosen)
		case stays(trunk.Name, present):
			pin(trunk.Name, present)
		default:
			loose = append(loose, trunk.Name)
		}
	}
	if len(loose) == 0 {
		return pins
	}
	usable := slices.DeleteFunc(view.SortedAddresses(), func(a cluster.Address) bool {
		return !lasts(a.IP) || !view.Live(a.Holder)
	})
	for _, name := range loose {
		if suited := slices.DeleteFunc(slices.Clone(usable), func(a cluster.Address) bool { return !suits(name, a.IP) }); len(suited) > 0 {
			unproven := func(a cluster.Address) bool { return !slices.Contains(view.Servers[a.Holder].Reaches, name) }
			if proven := slices.DeleteFunc(slices.Clone(suited), unproven); len(proven) > 0 {
				suited = proven
			}
			pin(name, slices.MinFunc(suited, func(a, b cluster.Address) int {
				return cmp.Or(cmp.Compare(byHolder[a.Holder], byHolder[b.Holder]), cmp.Compare(byAddress[a.IP], byAddress[b.IP]))
			}).IP)
		}
	}
	return pins
}
