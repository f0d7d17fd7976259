package health

import (
	"cmp"
	"maps"
	"slices"

	"stayline/internal/base/ident"
	"stayline/internal/cluster"
)

// working returns how many addresses each server holds that has work or may be given some. Only links between
// these matter.
func working(view *cluster.View) map[ident.Incarnation]int {
	held := map[ident.Incarnation]int{}
	for inc, server := range view.Servers {
		if server.Standing == cluster.Steady {
			held[inc] = 0
		}
	}
	busySites := map[string]bool{}
	for _, address := range view.Addresses {
		held[address.Holder]++
		busySites[view.Servers[address.Holder].Place.Site] = true
	}
	maps.DeleteFunc(held, func(inc ident.Incarnation, _ int) bool {
		server := view.Servers[inc]
		return !view.Live(inc) || server.Standing.SetAside() || !busySites[server.Place.Site] && view.SiteDrains(server)
	})
	return held
}

// verdict names the servers to replace, and one on whose account. The zero verdict names none.
type verdict struct {
	culprits group
	peer     ident.Incarnation
	// certain says that each of the servers that stay has found that nothing passes to any culprit.
	certain bool
}

// badLink is a fault that one working server has published about another.
type badLink struct {
	from ident.Incarnation
	cluster.BadLink
}

// findCulprit is the one rule for bad links and starved servers: replace the server without which most of them are
// gone. A fault that is common to many servers has no culprit, since moving calls would only overload the rest.
// For loss and starvation that is over a third of them. Where nothing at all gets through, two may always go.
// Only a split into two groups replaces more, and a starved minority for which the others have room.
func findCulprit(view *cluster.View) verdict {
	held, live, setAside := working(view), 0, 0
	var links []badLink
	for _, server := range view.SortedServers() {
		if server.Fenced {
			continue
		}
		if live++; server.Standing == cluster.Limping {
			setAside++
		}
		for _, l := range server.Health.Links {
			_, reporterWorks := held[server.Incarnation]
			if _, peerWorks := held[l.Peer]; reporterWorks && peerWorks {
				links = append(links, badLink{server.Incarnation, l})
			}
		}
	}
	links = withoutCutSubnets(view, held, links)
	if split := findSplit(view, held, links); split.culprits != nil {
		return split
	}
	links = confirmed(links)
	room := max(2, live/3) - setAside
	if culprits := cover(view, held, links, min(room, max(1, live/3))); len(culprits) > 0 {
		return culprits[0]
	}
	if haveRoom(view, links) {
		if culprits := cover(view, held, links, (len(held)+setAside-1)/2-setAside); len(culprits) > 0 {
			return culprits[0]
		}
	}
	dead := slices.DeleteFunc(links, func(l badLink) bool { return l.Fault != cluster.NoAudio && l.Fault != cluster.NoSignalling })
	if culprits := cover(view, held, dead, max(room, 1)); len(culprits) > 0 {
		return culprits[0]
	}
	return verdict{}
}

// haveRoom reports whether starved servers explain all the bad links, and each other server that tells of one could take its calls.
func haveRoom(view *cluster.View, links []badLink) (room bool) {
	starved := map[ident.Incarnation]bool{}
	for _, l := range links {
		starved[l.Peer] = starved[l.Peer] || l.Fault == cluster.PeerStarved
	}
	for _, l := range links {
		if starved[l.from] {
			continue
		}
		if room = starved[l.Peer] && view.Servers[l.from].Health.Roomy; !room {
			break
		}
	}
	return room
}

// confirmed leaves out a loss that one server alone has seen, on one link. Both ends of a link measure the same round trips,
// so the other would have seen a loss that lasts.
func confirmed(links []badLink) []badLink {
	mentions := map[ident.Incarnation]int{}
	for _, l := range links {
		mentions[l.from]++
		mentions[l.Peer]++
	}
	return slices.DeleteFunc(links, func(l badLink) bool {
		return l.Fault == cluster.LossyAudio && mentions[l.from] == 1 && mentions[l.Peer] == 1
	})
}

// cover lists servers, the worst first, without which no bad link is left. It lists none if that takes more than most.
func cover(view *cluster.View, held map[ident.Incarnation]int, links []badLink, most int) (culprits []verdict) {
	// A starved server is to blame alone, but either end may be the cause of any other fault.
	against := map[ident.Incarnation]map[ident.Incarnation]bool{} // For each suspect and peer, whether it is to blame alone.
	blame := func(suspect, peer ident.Incarnation, alone bool) {
		if against[suspect] == nil {
			against[suspect] = map[ident.Incarnation]bool{}
		}
		against[suspect][peer] = alone || against[suspect][peer]
	}
	for _, l := range links {
		if blame(l.Peer, l.from, l.Fault == cluster.PeerStarved); l.Fault != cluster.PeerStarved {
			blame(l.from, l.Peer, false)
		}
	}
	for len(against) > 0 {
		if len(culprits) >= most {
			return nil
		}
		worst := slices.MaxFunc(slices.Sorted(maps.Keys(against)), func(a, b ident.Incarnation) int {
			x, y := view.Servers[a], view.Servers[b]
			return cmp.Or(
				cmp.Compare(len(against[a]), len(against[b])),
				cmp.Compare(max(x.Health.Shaky, len(against[a])), max(y.Health.Shaky, len(against[b]))), // Its other links lose too.
				compareFlags(unheard(x.Health), unheard(y.Health)),                                      // Only the other has shown that it reaches the store.
				compareFlags(x.Health.SlowStore, y.Health.SlowStore),
				// Nothing tells the two apart, so the one goes whose loss costs least.
				compareFlags(x.Draining, y.Draining), cmp.Compare(held[b], held[a]), cmp.Compare(a, b),
			)
		})
		culprits = append(culprits, verdict{culprits: group{worst}, peer: slices.Min(slices.Collect(maps.Keys(against[worst])))})
		// That it has found another starved stays true without it.
		for suspect, peers := range against {
			if !peers[worst] {
				delete(peers, worst)
			}
			if suspect == worst || len(peers) == 0 {
				delete(against, suspect)
			}
		}
	}
	return culprits
}

func compareFlags(a, b bool) int {
	rank := map[bool]int{true: 1}
	return cmp.Compare(rank[a], rank[b])
}
