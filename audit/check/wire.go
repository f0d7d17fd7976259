package check

import (
	"cmp"
	"slices"

	"stayline/audit/history"
)

const (
	// longestLease is how far slow renewals may stretch a lease, unless four times its setting is more.
	longestLease history.Time = 0.64
	// longestOverlap is how long the last holder of an address may go on relaying audio in a planned move.
	longestOverlap history.Time = 1

	oneSender = "P3, P8: one node at a time sends from an address"
)

// senders checks from the wire that one node at a time sends from an address, and none after its lease.
func (c *checker) senders() {
	byAddress := map[string][]history.Burst{}
	for _, burst := range slices.SortedStableFunc(slices.Values(c.Bursts), func(a, b history.Burst) int { return cmp.Compare(a.From, b.From) }) {
		byAddress[burst.Address] = append(byAddress[burst.Address], burst)
		for _, f := range c.Faults {
			forbidden := history.Span{From: f.From + max(longestLease, 4*c.Setup.Lease), To: f.To}
			if f.Kind == history.Cut && slices.Contains(f.Nodes, burst.Node) && burst.Overlap(forbidden) >= 0 {
				c.broken("P4: a server that is cut off stops within its lease", burst.To, "%s sent from %s", burst.Node, burst.Address)
			}
		}
	}
	var longest history.Time
	for _, bursts := range byAddress {
		longest = max(longest, c.turns(bursts))
	}
	c.note("  longest overlap in a planned move of an address: %.0f ms", float64(longest*1000))
}

// turns follows one address from holder to holder, and returns the longest overlap that it allowed.
// An address that has really changed hands comes back within a second only if its new holder is lost too, or if the old one has rejoined.
func (c *checker) turns(bursts []history.Burst) (longest history.Time) {
	holder, since := "", history.Time(0)
	overlapping := map[string]history.Span{} // for each earlier holder, from its successor's first frame to its own last
	for i, burst := range bursts {
		overlap, held := overlapping[burst.Node]
		recent := held && burst.From-max(overlap.From, overlap.To) <= 1
		home := recent && overlap.To == 0 && c.reborn(burst.Node, history.Span{From: since, To: burst.From}) && keeps(bursts[i:])
		switch {
		case burst.Node == holder:
		case c.waitedForARP(burst): // It does not make its sender the holder.
			c.broken(oneSender, burst.From, "%s sent SIP from %s that had waited for ARP, though %s had the address", burst.Node, burst.Address, holder)
		case recent && !home && !burst.SIP && burst.To-overlap.From <= longestOverlap && c.planned(burst, overlap.From):
			overlapping[burst.Node], longest = history.Span{From: overlap.From, To: burst.To}, max(longest, burst.To-overlap.From)
		case !recent || home || c.struck(holder, history.Span{From: since, To: burst.To}) || c.resigned(holder, since, bursts[i:]):
			overlapping[holder], holder, since = history.Span{From: burst.From}, burst.Node, burst.From
			if i > 0 {
				c.moves = append(c.moves, since)
			}
		default:
			c.broken(oneSender, burst.From,
				"%s sent from %s %.3f s after %s had begun (SIP: %t)", burst.Node, burst.Address, float64(burst.To-overlap.From), holder, burst.SIP)
			overlapping[burst.Node] = history.Span{From: overlap.From, To: burst.To}
		}
	}
	return longest
}

// waitedForARP reports whether a burst is SIP that a node's kernel had kept while it was cut off from the phones. That leaves all at once,
// at its next request for their MAC addresses, though the address may have moved on.
func (c *checker) waitedForARP(burst history.Burst) bool {
	const askEvery, atOnce = 1.1, 0.005
	return burst.SIP && burst.To-burst.From < atOnce && slices.ContainsFunc(c.Faults, func(f history.Fault) bool {
		return f.Kind == history.NoPhones && slices.Contains(f.Nodes, burst.Node) && f.To < burst.From && burst.From < f.To+askEvery
	})
}

// leaseAt is the lease that the status last showed for a server before that time.
func (c *checker) leaseAt(node string, at history.Time) history.Time {
	lease := c.Setup.Lease
	for _, r := range c.statuses {
		for _, s := range r.items {
			for _, n := range s.Nodes {
				if n.Name == node && r.To < at {
					lease = max(c.Setup.Lease, history.Time(n.Lease)/1000)
				}
			}
		}
	}
	return lease
}

func (c *checker) reborn(node string, span history.Span) bool {
	return slices.ContainsFunc(c.rebirths, func(r rebirth) bool { return r.node == node && r.Overlap(span) >= 0 })
}

// keeps reports whether the first burst's sender is still the one that sends when any overlap must be over.
func keeps(bursts []history.Burst) bool {
	next, _ := slices.BinarySearchFunc(bursts, bursts[0].From+longestOverlap, func(b history.Burst, at history.Time) int { return cmp.Compare(b.From, at) })
	// Not the last to begin: two frames that cross can be stamped in the other order.
	return slices.MaxFunc(bursts[:next], func(a, b history.Burst) int { return cmp.Compare(a.To, b.To) }).Node == bursts[0].Node
}

// struck reports whether a fault of the node began within a span, or its drain had begun while an address was on its way to it.
func (c *checker) struck(node string, span history.Span) bool {
	return slices.ContainsFunc(c.Faults, func(f history.Fault) bool {
		return slices.Contains(f.Nodes, node) && f.From < span.To && (span.From < f.From || f.Kind == history.Drain && span.From < min(f.To, f.From+longestOverlap))
	})
}

// resigned reports whether a holder that had been cut off from the phones until it began to send was replaced for that, and sent no more.
func (c *checker) resigned(holder string, since history.Time, next []history.Burst) bool {
	cutOff := slices.ContainsFunc(c.Faults, func(f history.Fault) bool {
		return f.Kind == history.NoPhones && slices.Contains(f.Nodes, holder) && f.From < since && since < f.To+longestOverlap
	})
	again := slices.ContainsFunc(next, func(b history.Burst) bool { return b.Node == holder && b.From < next[0].From+longestOverlap })
	return cutOff && !again && c.reborn(holder, history.Span{From: since, To: next[0].From + longestOverlap})
}

// planned reports whether a burst's sender can have given its address up of its own accord. It cannot have if it was
// replaced while its process ran on: in a freeze or a cut, or without any fault. A move that began before the fault
// may go on for the rest of the lease.
func (c *checker) planned(burst history.Burst, began history.Time) bool {
	faults := func(span history.Span) []history.Fault {
		return slices.DeleteFunc(slices.Clone(c.Faults), func(f history.Fault) bool {
			return !slices.Contains(f.Nodes, burst.Node) || span.Overlap(history.Span{From: f.From, To: f.To + longestOverlap}) < 0
		})
	}
	outlived := slices.ContainsFunc(faults(burst.Span), func(f history.Fault) bool {
		return slices.Contains([]string{history.Freeze, history.Cut, history.Blip, history.NoPhones}, f.Kind) &&
			(began > f.From || burst.To > f.From+c.leaseAt(burst.Node, f.From)) &&
			c.reborn(burst.Node, history.Span{From: f.From, To: f.To + crashSilence})
	})
	return !outlived && !slices.ContainsFunc(c.rebirths, func(r rebirth) bool {
		return r.node == burst.Node && r.Overlap(burst.Span) >= 0 && len(faults(r.Span)) == 0
	})
}
