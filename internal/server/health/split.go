package health

import (
	"cmp"
	"maps"
	"slices"

	"stayline/internal/base/ident"
	"stayline/internal/cluster"
)

// group is some servers, oldest first.
type group []ident.Incarnation

// findSplit replaces one of two groups of servers between which every link is bad, as when the line between two sites
// fails. Neither is to blame, so the one stays that can carry on best.
func findSplit(view *cluster.View, held map[ident.Incarnation]int, links []badLink) verdict {
	a, b := sides(links)
	if len(a) < 2 || len(b) < 2 {
		return verdict{}
	}
	if cmp.Or(
		compareFlags(a.fromStore(view, unheard), b.fromStore(view, unheard)), compareFlags(a.fromStore(view, slow), b.fromStore(view, slow)),
		cmp.Compare(len(b), len(a)), cmp.Compare(b.holds(held), a.holds(held)), cmp.Compare(a[0], b[0]),
	) < 0 {
		a, b = b, a
	}
	if a.strands(view, held) { // Its phones would lose every call, and not only those that cross.
		return verdict{}
	}
	return verdict{a, b[0], len(a)+len(b) == len(held) && b.hearNone(view, a)}
}

// withoutCutSubnets leaves out the links between two subnets of which all are bad. Only replacing all the servers of one
// would mend them, and its phones would then lose every call.
func withoutCutSubnets(view *cluster.View, held map[ident.Incarnation]int, links []badLink) []badLink {
	bad := map[[2]ident.Incarnation]bool{}
	for _, l := range links {
		if l.Fault != cluster.PeerStarved && view.Servers[l.from].Apart(view.Servers[l.Peer]) {
			bad[[...]ident.Incarnation{l.from, l.Peer}], bad[[...]ident.Incarnation{l.Peer, l.from}] = true, true
		}
	}
	if len(bad) == 0 {
		return links
	}
	// A subnet goes by its oldest working server.
	workers, subnet := slices.Sorted(maps.Keys(held)), map[ident.Incarnation]int{}
	for _, inc := range workers {
		subnet[inc] = slices.IndexFunc(workers, func(other ident.Incarnation) bool { return !view.Servers[inc].Apart(view.Servers[other]) })
	}
	linked := map[[2]int]bool{}
	for _, a := range workers {
		for _, b := range workers {
			if !bad[[...]ident.Incarnation{a, b}] {
				linked[[...]int{subnet[a], subnet[b]}] = true
			}
		}
	}
	return slices.DeleteFunc(links, func(l badLink) bool {
		return l.Fault != cluster.PeerStarved && !linked[[...]int{subnet[l.from], subnet[l.Peer]}]
	})
}

// severedSites returns the other sites of which every working server is silent, while none in the server's own is. One
// silent server may only have stalled, but a whole site's do not stall together and keep their leases.
func severedSites(view *cluster.View, self ident.Incarnation, workers map[ident.Incarnation]int, silent func(ident.Incarnation) bool) map[string]bool {
	all, quiet := map[string]int{}, map[string]int{}
	for inc := range workers {
		site := view.Servers[inc].Place.Site
		if all[site]++; inc != self && silent(inc) {
			quiet[site]++
		}
	}
	severed := map[string]bool{}
	for site, n := range quiet {
		severed[site] = n == all[site] && n > 1 && quiet[view.Servers[self].Place.Site] == 0
	}
	return severed
}

// hearNone reports whether each of the group has published that no audio passes to any of the others.
func (g group) hearNone(view *cluster.View, others group) bool {
	return !slices.ContainsFunc(g, func(inc ident.Incarnation) bool {
		return slices.ContainsFunc(others, func(other ident.Incarnation) bool {
			return !slices.Contains(view.Servers[inc].Health.Links, cluster.BadLink{Peer: other, Fault: cluster.NoAudio})
		})
	})
}

// sides returns two groups with a bad link between each two servers of different groups, and none within one.
func sides(links []badLink) (a, b group) {
	apart := map[ident.Incarnation]group{}
	for _, l := range links {
		if l.Fault != cluster.PeerStarved && !slices.Contains(apart[l.from], l.Peer) {
			apart[l.from], apart[l.Peer] = append(apart[l.from], l.Peer), append(apart[l.Peer], l.from)
		}
	}
	apartFromAll := func(g group) group {
		return slices.DeleteFunc(slices.Sorted(maps.Keys(apart)), func(inc ident.Incarnation) bool {
			return slices.ContainsFunc(g, func(other ident.Incarnation) bool { return !slices.Contains(apart[inc], other) })
		})
	}
	whole := func(g group) bool {
		return !slices.ContainsFunc(g, func(inc ident.Incarnation) bool {
			return slices.ContainsFunc(apart[inc], func(other ident.Incarnation) bool { return slices.Contains(g, other) })
		})
	}
	for _, inc := range slices.Sorted(maps.Keys(apart)) {
		far := slices.Sorted(slices.Values(apart[inc]))
		if near := apartFromAll(far); len(far) > 1 && len(near) > 1 && whole(far) && whole(near) {
			return near, far
		}
	}
	return nil, nil
}

// A server that has published nothing may have lost the store too, and could then neither write the fence nor save a call.
func unheard(health cluster.LinkHealth) bool { return len(health.Links) == 0 }
func slow(health cluster.LinkHealth) bool    { return unheard(health) || health.SlowStore }

// fromStore reports whether most of the group are that far from the store.
func (g group) fromStore(view *cluster.View, is func(cluster.LinkHealth) bool) bool {
	others := slices.DeleteFunc(slices.Clone(g), func(inc ident.Incarnation) bool { return is(view.Servers[inc].Health) })
	return 2*len(others) < len(g)
}

func (g group) holds(held map[ident.Incarnation]int) (addresses int) {
	for _, inc := range g {
		addresses += held[inc]
	}
	return addresses
}

// strands reports whether the group holds an address in whose place no other working server is.
func (g group) strands(view *cluster.View, held map[ident.Incarnation]int) bool {
	others := slices.DeleteFunc(slices.Collect(maps.Keys(held)), func(inc ident.Incarnation) bool { return slices.Contains(g, inc) })
	return slices.ContainsFunc(view.SortedAddresses(), func(address cluster.Address) bool {
		return slices.Contains(g, address.Holder) && !slices.ContainsFunc(others, func(inc ident.Incarnation) bool {
			return view.Servers[inc].OnSegment(address.IP) && !view.Servers[inc].Apart(view.Servers[address.Holder])
		})
	})
}
