package check

import (
	"slices"
	"strings"

	"stayline/audit/history"
)

// handshake is how long after the phone a server may finish its side of one.
const handshake history.Time = 0.1

// connections checks that TLS stays readable, and that a connection breaks only with the server that holds its address.
func (c *checker) connections() {
	losses, statuses := c.losses(), replies[status](c, "status")
	for _, conn := range c.Connections {
		switch {
		case conn.Garbled:
			c.broken("TLS: every record can be read", conn.To, "%s at %s, %s: %s", conn.Party, conn.Address, conn.Suite, conn.Error)
		case strings.Contains(conn.Suite, "_CBC_"), conn.To-conn.From < handshake, c.outageIn(history.Span{From: conn.To, To: conn.To}):
		case !slices.ContainsFunc(losses, func(loss rebirth) bool {
			return loss.From <= conn.To && conn.To <= loss.To+crashSilence && c.held(statuses, loss, conn.Address)
		}):
			c.broken("P2, P9: a connection breaks only with its server", conn.To, "%s at %s, %s, since %v: %s", conn.Party, conn.Address, conn.Suite, conn.From, conn.Error)
		}
	}
	most := 0
	for _, f := range c.Faults {
		before, _ := slices.BinarySearchFunc(statuses, f.From, func(r reply[status], at history.Time) int { return int((r.To - at) * 1e6) })
		if before > 0 && len(statuses[before-1].items) > 0 && f.Kind != history.Drain {
			for _, n := range statuses[before-1].items[0].Nodes {
				if slices.Contains(f.Nodes, n.Name) {
					most = max(most, n.Calls)
				}
			}
		}
	}
	c.note("  %d connections broke; up to %d calls on a server that was struck", len(c.Connections), most)
}

// losses are the spans in which a server was struck or replaced, other than by a drain and the restart after it.
func (c *checker) losses() []rebirth {
	losses := slices.DeleteFunc(slices.Clone(c.rebirths), func(r rebirth) bool {
		return slices.ContainsFunc(c.faultsIn(r.Span), func(f history.Fault) bool { return f.Kind == history.Drain && f.Nodes[0] == r.node })
	})
	for _, f := range c.Faults {
		for _, node := range f.Nodes {
			if f.Kind != history.Drain {
				losses = append(losses, rebirth{f.Span, node})
			}
		}
	}
	return losses
}

// held reports whether the wire or the status shows an address at a server around its loss.
func (c *checker) held(statuses []reply[status], loss rebirth, address string) bool {
	around := history.Span{From: loss.From - 1.5, To: loss.To}
	for _, r := range statuses {
		for _, s := range r.items {
			for _, n := range s.Nodes {
				if n.Name == loss.node && r.Overlap(around) >= 0 && slices.Contains(n.Addresses, address) {
					return true
				}
			}
		}
	}
	return slices.ContainsFunc(c.Bursts, func(b history.Burst) bool {
		return b.Node == loss.node && b.Address == address && b.Overlap(around) >= 0
	})
}
