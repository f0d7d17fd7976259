package owner

import (
	"maps"
	"net/netip"
	"slices"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/call"
	"stayline/internal/call/leg"
	"stayline/internal/cluster"
)

// fullFor is how long a server that had no anchor for an end in a call is passed over.
const fullFor = time.Second

// full has the servers that are out of ports or files, each with the time at which it is asked again.
type full map[ident.Incarnation]time.Time

// needs reports whether an end is silent until it has the anchor, and its call cannot be refused.
func needs(wanted call.Allocation) bool { return wanted.Leaves == leg.NoReserve && !wanted.Onward }

func (o *Owner) noteFull(server ident.Incarnation) {
	maps.DeleteFunc(o.full, func(_ ident.Incarnation, until time.Time) bool { return until.Before(o.Now()) })
	o.full[server] = o.Now().Add(fullFor)
}

// withRoom returns the address, or if its holder is full any of another server's, in the same site if there is one.
func (o *Owner) withRoom(c *hosted, wanted call.Allocation, usual netip.Addr) netip.Addr {
	isFull := func(ip netip.Addr) bool { return o.full[o.View.Addresses[ip].Holder].After(o.Now()) }
	if !needs(wanted) || !isFull(usual) {
		return usual
	}
	view := o.viewFor(c)
	others := slices.DeleteFunc(view.SortedAddresses(), func(a cluster.Address) bool {
		return a.IP.Is6() != usual.Is6() || isFull(a.IP) || !view.Live(a.Holder) || !view.Reachable(a.IP) || view.Leaving(a.IP) ||
			view.MissedAt(a.IP, wanted.Trunk) || view.Blocked(o.Self, a.Holder)
	})
	far := func(a cluster.Address) bool {
		return view.Servers[a.Holder].Place.Site != view.Servers[o.Self].Place.Site
	}
	if near := slices.DeleteFunc(slices.Clone(others), far); len(near) > 0 {
		others = near
	}
	if len(others) == 0 {
		return usual
	}
	return others[o.Rand.IntN(len(others))].IP
}
