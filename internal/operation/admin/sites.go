package admin

import (
	"fmt"
	"maps"
	"slices"

	"stayline/internal/base/level"
	"stayline/internal/cluster"
	"stayline/internal/operation/admin/api"
	"stayline/internal/store"
)

// sitesOf says whether the cluster would survive the loss of each site now. One site alone is not listed.
func sitesOf(view *cluster.View, nodes []api.Node) (sites []api.Site) {
	names := map[string]bool{}
	for _, node := range nodes {
		if node.Site != "" {
			names[node.Site] = true
		}
	}
	down := slices.ContainsFunc(nodes, func(n api.Node) bool { return !n.Alive }) // It may be in another site.
	if len(names) < 2 && !down {
		return nil
	}
	for _, name := range slices.Sorted(maps.Keys(names)) {
		problem := problemWithout(name, view, nodes)
		up := slices.ContainsFunc(nodes, func(n api.Node) bool { return n.Site == name && n.Alive })
		sites = append(sites, api.Site{Name: name, Down: !up, Expendable: problem == "", Problem: problem})
	}
	return sites
}

// problemWithout returns the gravest reason why the other sites could not carry on.
func problemWithout(site string, view *cluster.View, nodes []api.Node) string {
	var heirs []cluster.Server
	voters, calls, room := 0, 0, 0
	for _, node := range nodes {
		if calls += node.Calls; node.Site == site || node.Self == nil {
			continue
		}
		if node.Member && node.Self.Waiting == "" {
			voters++
		}
		if server := view.Servers[node.Incarnation]; view.Live(node.Incarnation) && server.Relieves() {
			heirs, room = append(heirs, server), room+node.Self.MaxCalls
		}
	}
	switch members := len(view.Members.List); {
	case view.Level < level.One:
		return "sites take effect only after `stayline upgrade finish`"
	case voters < store.Majority(members):
		return fmt.Sprintf("only %d of the %d members vote elsewhere", voters, members)
	case len(heirs) == 0:
		return "no server elsewhere takes calls"
	case room < calls:
		return fmt.Sprintf("the servers elsewhere admit %d calls, and there are %d", room, calls)
	}
	for _, address := range view.SortedAddresses() {
		if view.Servers[address.Holder].Place.Site == site && !slices.ContainsFunc(heirs, func(s cluster.Server) bool { return s.CanServe(address) }) {
			return fmt.Sprintf("%s cannot move to another site, so its phones behind NAT would need a second flow", address.IP)
		}
	}
	return ""
}

func siteWarnings(sites []api.Site) (warnings []string) {
	for _, site := range sites {
		if !site.Expendable {
			warnings = append(warnings, fmt.Sprintf("The loss of the site %s would not be survived now: %s.", site.Name, site.Problem))
		}
	}
	return warnings
}
