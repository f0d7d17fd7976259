package owner

import (
	"maps"
	"net/netip"
	"slices"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/base/loop"
	"stayline/internal/call"
	"stayline/internal/cluster"
	"stayline/internal/cluster/lease"
)

// While the store takes no writes, a lost server is not fenced, and its addresses get no heir. An emergency call does not wait for
// that. It is shown a view in which they are gone, and so leaves them as any call leaves a lost fixed address. Its owner stays the same.
const (
	// fenceTime is how long a report may take to bring a fence. It outlasts an election.
	fenceTime = 1500 * time.Millisecond
	// bypassEvery is how often the calls are looked at until then.
	bypassEvery = 250 * time.Millisecond
)

// bypass knows the servers that are lost and not fenced.
type bypass struct {
	reports map[ident.Incarnation]report
	round   loop.Timer
	// without is basis without those whose fence is overdue; nil if there are none.
	without, basis *cluster.View
	overdue        []ident.Incarnation
	// told has the addresses of which each call has been told.
	told map[*hosted][]netip.Addr
}

type report struct{ heard, first, last time.Time }

// Reported says that a majority of grantors report a server. They repeat that for as long as it has no lease.
func (o *Owner) Reported(verdict lease.Verdict) {
	b := &o.bypass
	if verdict.Asked {
		return
	}
	if !b.round.Running() {
		b.reports, b.told = map[ident.Incarnation]report{}, map[*hosted][]netip.Addr{}
		b.round.Start(o.Loop, bypassEvery, o.bypassLost)
	}
	r, known := b.reports[verdict.Incarnation]
	if r.last = o.Now(); !known {
		r.heard, r.first = r.last.Add(-verdict.Unheard), r.last
	}
	b.reports[verdict.Incarnation] = r
}

func (o *Owner) bypassLost() {
	b := &o.bypass
	maps.DeleteFunc(b.reports, func(inc ident.Incarnation, r report) bool {
		return !o.View.Live(inc) || o.Now().Sub(r.last) > fenceTime+o.Lease
	})
	b.basis, b.overdue = nil, slices.DeleteFunc(slices.Sorted(maps.Keys(b.reports)), func(inc ident.Incarnation) bool {
		return b.reports[inc].last.Sub(b.reports[inc].first) < fenceTime
	})
	if len(b.reports) > 0 {
		b.round.Start(o.Loop, bypassEvery, o.bypassLost)
	}
	if len(b.overdue) == 0 {
		clear(b.told)
		return
	}
	for _, c := range o.sortedCalls() {
		if o.viewFor(c) == o.View {
			continue
		}
		for _, ip := range c.machine.Summary().Addresses() {
			if holder := o.View.Addresses[ip].Holder; slices.Contains(b.overdue, holder) && !slices.Contains(b.told[c], ip) {
				b.told[c] = append(b.told[c], ip)
				o.feed(c, call.Moved{IP: ip, LastAlive: b.reports[holder].heard, Back: o.Now(), LentAt: o.Loans[ip].Since})
			}
		}
	}
}

// viewFor returns the cluster as a call is to see it.
func (o *Owner) viewFor(c *hosted) *cluster.View {
	b := &o.bypass
	if len(b.overdue) == 0 || !c.emergency && !c.machine.SeeksHelp() || o.talksOn(c) {
		return o.View
	}
	if b.basis != o.View {
		b.basis, b.without = o.View, o.View.Without(b.overdue)
	}
	return b.without
}

// talksOn reports whether the call uses a lost server's address, and has its audio all the same: at other servers, or at a standby.
// Such a call stays where it is until it ends, since a carrier may disown a dialog that comes from another address.
func (o *Owner) talksOn(c *hosted) bool {
	lost := func(ip netip.Addr) bool { return slices.Contains(o.bypass.overdue, o.View.Addresses[ip].Holder) }
	silent := func(a *anchor) bool {
		ip := a.spec.Anchor.Addr()
		return lost(ip) && (a.ticket != 0 || !a.spec.Bridges() || o.Loans[ip].Holder == 0)
	}
	open := func(a *anchor) bool { return !a.spec.Mute } // None is while the call is being cleared.
	return c.summary.Answered && slices.ContainsFunc(c.anchors, open) && o.bypass.told[c] == nil &&
		slices.ContainsFunc(c.summary.Addresses(), lost) && !slices.ContainsFunc(c.anchors, silent)
}
