package check

import (
	"slices"

	"stayline/audit/history"
)

const (
	// handshake is how long after the phone a server may finish its side of one.
	handshake history.Time = 0.1
	// backups is how many other servers keep what an heir needs of a connection. A smaller cluster that loses them all has an outage.
	backups = 3
	// together is how close the losses of two servers must be for one to have been the other's backup.
	together history.Time = 1
	// slowReset is how long an heir may take to find that a connection cannot go on.
	slowReset history.Time = 10
)

// connections checks that TLS stays readable, and that a connection breaks only for a reason that docs/reference/phones.md gives.
func (c *checker) connections() {
	losses, statuses := c.losses(), c.statuses
	for _, conn := range c.Connections {
		var with []rebirth // the losses of its server
		for _, loss := range losses {
			if loss.From <= conn.To && conn.To <= max(loss.To+crashSilence, loss.From+slowReset) && c.held(statuses, loss, conn.Address) {
				with = append(with, loss)
			}
		}
		switch {
		case conn.Garbled:
			c.broken("TLS: every record can be read", conn.To, "%s at %s, %s: %s", conn.Party, conn.Address, conn.Suite, conn.Error)
		case conn.To-conn.From < handshake, c.outageIn(history.Span{From: conn.To, To: conn.To}):
		case len(with) == 0:
			c.broken("P2, P9: a connection breaks only with its server", conn.To, "%s at %s, %s, since %v: %s", conn.Party, conn.Address, conn.Suite, conn.From, conn.Error)
		case slices.ContainsFunc(with, func(loss rebirth) bool { return !c.registeredOn(conn, loss.From) || lostWithBackups(loss, losses) }):
		default:
			c.broken("P5, P9: a connection outlives its server, unless all backups go too", conn.To, "%s at %s, %s, since %v: %s", conn.Party, conn.Address, conn.Suite, conn.From, conn.Error)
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

// registeredOn reports whether a connection had carried a registration by then, which gives it its first mark.
func (c *checker) registeredOn(conn history.Connection, by history.Time) bool {
	return slices.ContainsFunc(c.Registrations, func(r history.Registration) bool {
		return r.Party == conn.Party && r.Status == 200 && conn.From < r.To && r.To < by
	})
}

// lostWithBackups reports whether as many other servers as an address has backups were lost together with this one.
func lostWithBackups(loss rebirth, losses []rebirth) bool {
	others := map[string]bool{}
	for _, other := range losses {
		if other.node != loss.node && max(other.From-loss.From, loss.From-other.From) < together+statusEvery {
			others[other.node] = true
		}
	}
	return len(others) >= backups
}

// losses are the spans in which a server was struck or replaced, other than by a drain and the restart after it.
// A bad link loses only the server that is replaced for it.
func (c *checker) losses() []rebirth {
	strikes := func(f history.Fault) bool {
		return f.Kind != history.Drain && (troubleOf[f.Kind] == nil || f.Kind == history.NoPhones)
	}
	losses := slices.DeleteFunc(slices.Clone(c.rebirths), func(r rebirth) bool {
		return slices.ContainsFunc(c.faultsIn(r.Span), func(f history.Fault) bool {
			return (f.Kind == history.Drain || strikes(f)) && slices.Contains(f.Nodes, r.node)
		})
	})
	for _, f := range c.Faults {
		for _, node := range f.Nodes {
			if strikes(f) {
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
