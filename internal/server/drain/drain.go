// Package drain empties a server that is to stop: first its calls, so that their re-INVITEs still find the phones'
// connections, and then its addresses.
package drain

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	"stayline/internal/server/holder"
	"stayline/internal/server/part"
)

const (
	// StepEvery is how often a drain hands over batch calls, or one address.
	StepEvery = 50 * time.Millisecond
	batch     = 50
	// leaveTime is how long a fixed address goes on carrying audio while its ends answer their re-INVITEs.
	leaveTime = 4 * time.Second
	// wakeTime is how long an unfit server may take to end its rest, when it finds no other left.
	wakeTime = time.Second
	// roundTime is how long servers beyond a cut may take to be connected by another way.
	roundTime = 8 * time.Second
	// Heirs adopt a connection in each adoptTime, which takes about a third of a core from each. That pace gives way
	// to having moved every address within pacedTime of the drain's start.
	adoptTime, pacedTime = time.Millisecond, 18 * time.Second
)

// Calls are the calls that the server owns.
type Calls interface {
	HandOver(n int)
	Empty() bool
	AwaitsEnds() bool
}

// Addresses are the addresses that the server holds.
type Addresses interface {
	MoveOne(heirOf func(cluster.Address) ident.Incarnation, ready func(netip.Addr) bool) bool
	Lull(ip netip.Addr) bool
	LastLeft() holder.Left
}

// Drain does nothing until the view shows the server as draining.
type Drain struct {
	*part.Env
	calls      Calls
	addresses  Addresses
	emptySince time.Time
	begunAt    time.Time
	since      time.Time // Of the first step, since the view last showed the server as draining.
}

// New returns the Drain of a server's calls and addresses.
func New(env *part.Env, calls Calls, addresses Addresses) *Drain {
	return &Drain{Env: env, calls: calls, addresses: addresses}
}

// Begin marks the server as draining, as an operator can from any node. It reports whether the server has
// nothing left, or nobody to give it to.
func (d *Drain) Begin() bool {
	if self, changed := d.View.Servers[d.Self].Drained(); changed {
		d.Root.Write(cluster.Update(self))
		return false
	}
	holds := slices.ContainsFunc(d.View.SortedAddresses(), func(a cluster.Address) bool { return a.Holder == d.Self || a.Giver == d.Self })
	// A server that is only set aside takes work again when it finds no other left.
	d.begunAt = cmp.Or(d.begunAt, d.Now())
	awaitsOne := slices.ContainsFunc(d.View.SortedServers(), func(s cluster.Server) bool {
		waited := d.Now().Sub(d.begunAt)
		return !s.Fenced && (s.Standing == cluster.Unanswered || s.Standing == cluster.Unfit && !s.Draining && waited < wakeTime) ||
			s.Relieves() && waited < roundTime && d.View.DrainsRound(d.Self, s.Incarnation)
	})
	return d.alone() && !awaitsOne || !holds && d.calls.Empty()
}

// alone reports whether every live server is draining, unfit or out of reach.
func (d *Drain) alone() bool {
	for _, server := range d.View.Servers {
		if server.Relieves() && !d.View.BeyondCut(server) {
			return false
		}
	}
	return true
}

// Step hands over the next calls, or the next address. It is called only while the lease holds.
func (d *Drain) Step() {
	if !d.Draining() || d.alone() {
		d.since = time.Time{}
		return
	}
	if d.since = cmp.Or(d.since, d.Now()); !d.calls.Empty() || d.emptySince.IsZero() {
		d.calls.HandOver(batch)
		// The calls of a server that is cut off are silent until its addresses have gone, so those wait for nothing.
		// Nor do floating ones wait for an end that is out of reach.
		if d.emptySince = d.Now(); d.View.Servers[d.Self].Standing != cluster.Unanswered && !d.calls.AwaitsEnds() {
			return
		}
	}
	d.addresses.MoveOne(func(address cluster.Address) ident.Incarnation { return d.Plan.Holder(address.IP) }, func(ip netip.Addr) bool {
		return d.addresses.Lull(ip) && (!d.View.Leaving(ip) || d.Now().Sub(d.emptySince) > leaveTime) && !d.rests()
	})
}

// rests reports whether the heirs are still adopting the last address's connections, beside those of the other servers that drain.
// Nobody waits for a drain, but calls do for an heir that is given too much at once. One that is short of its ends has no time for that.
func (d *Drain) rests() bool {
	if d.View.Servers[d.Self].Standing > cluster.Steady {
		return false
	}
	held, heirs := map[ident.Incarnation]int{}, 0
	for _, address := range d.View.Addresses {
		if d.View.Servers[address.Holder].Draining {
			held[address.Holder]++
		}
	}
	for _, server := range d.View.Servers {
		if server.Relieves() {
			heirs++
		}
	}
	last := d.addresses.LastLeft()
	rest := adoptTime * time.Duration(last.Connections*len(held)) / time.Duration(max(1, heirs))
	spare := d.since.Add(pacedTime).Sub(last.At) / time.Duration(max(1, held[d.Self]))
	return d.Now().Sub(last.At) < min(rest, spare)
}
