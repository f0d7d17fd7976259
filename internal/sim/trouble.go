package sim

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/sip/txn"
)

const (
	// copyGap is the longest time between two copies of a request. For so long after a time in which its copies were
	// lost, the first to arrive may be of any age.
	copyGap = txn.T2 + txn.T1
	// briefGap is too short to lose more than one copy of a message.
	briefGap = 400 * time.Millisecond
)

// blow is a fault that has struck, from then until the cluster should be over it.
type blow struct {
	span
	// nodes are those that it stops or cuts off. One that only slows the store has none.
	nodes []*node
	// struck has the ends whose addresses, or whose call, such a node had at some time in it.
	struck map[*end]bool
}

// noteBlow is for faults that a story makes by itself too.
func (f *faults) noteBlow(s span, nodes ...*node) {
	f.blows = append(f.blows, &blow{span: s, nodes: nodes, struck: map[*end]bool{}})
	f.world.judge.followBlows()
}

// followBlows notes whom the present faults strike.
func (j *judge) followBlows() {
	for _, b := range j.world.faults.blows {
		if j.world.now <= b.to && len(b.nodes) > 0 {
			j.follow(b)
		}
	}
}

func (j *judge) follow(b *blow) {
	w := j.world
	hit := func(inc ident.Incarnation) bool {
		return w.incarnations[inc] != nil && slices.Contains(b.nodes, w.incarnations[inc].node)
	}
	at := func(ip netip.Addr) bool {
		return hit(w.store.view.Addresses[ip].Holder) || w.routes[ip] != nil && hit(w.routes[ip].self.Incarnation)
	}
	owned := map[string]bool{}
	for _, call := range w.store.liveCalls() {
		if c, err := call.Owned(); hit(call.Owner) && err == nil {
			owned[c.Summary.Tenant] = true
		}
	}
	for _, e := range w.street.ends {
		if !b.struck[e] && (owned[fmt.Sprint("t", e.party.stage.tenant)] || at(e.Server().Addr()) || at(e.party.server.Addr()) || at(e.anchor.Addr()) ||
			e.confirmedAt == 0 && at(e.calledFrom)) {
			b.struck[e] = true
		}
	}
}

// noteUnserved and noteServed bound the time in which an address is between two holders.
func (j *judge) noteUnserved(ip netip.Addr) { j.unserved[ip] = cmp.Or(j.unserved[ip], j.world.now) }

func (j *judge) noteServed(ip netip.Addr, by *incarnation) {
	w := j.world
	address, since, last := by.view.Addresses[ip], j.unserved[ip], j.servers[ip]
	if last == nil || last == by && since == 0 {
		j.servers[ip] = by
		return
	}
	if since != 0 && w.now-since >= briefGap || address.Fixed || address.Refusals > 0 {
		j.gaps[ip] = append(j.gaps[ip], span{cmp.Or(since, w.now), w.now + copyGap})
	}
	j.servers[ip], j.unserved[ip] = by, 0
}

// troubleAt returns the run of faults, with the recovery from each, that kept the end from the cluster at the given time.
// Only a fault that struck the end begins one. Any other can delay the recovery.
func (j *judge) troubleAt(e *end, at time.Duration) (trouble span, found bool) {
	type cause struct {
		span
		begins bool
	}
	var causes []cause
	add := func(spans ...span) {
		for _, s := range spans {
			causes = append(causes, cause{s, true})
		}
	}
	for _, b := range j.world.faults.blows {
		causes = append(causes, cause{b.span, b.struck[e]})
	}
	for _, outage := range j.outages {
		add(span{outage.from, outage.to - recoveryTime + copyGap})
	}
	add(j.gaps[e.Server().Addr()]...)
	if s := e.party.stream; s != nil {
		add(s.gaps...)
	}
	slices.SortStableFunc(causes, func(a, b cause) int { return cmp.Compare(a.from, b.from) })
	var other time.Duration // Until when those last that have begun none.
	for _, next := range causes {
		switch {
		case next.from <= trouble.to:
			trouble.to = max(trouble.to, next.to)
		case !next.begins:
			other = max(other, next.to)
		case next.from <= at:
			trouble = span{next.from, max(next.to, other)}
		}
	}
	return trouble, at <= trouble.to
}

// troubleIn reports whether there was such a run at any time in the span.
func (j *judge) troubleIn(e *end, s span) bool {
	trouble, _ := j.troubleAt(e, s.to)
	return trouble.to >= s.from && trouble.to > 0
}
