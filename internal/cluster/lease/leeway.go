package lease

import (
	"slices"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/cluster"
)

// A grant cannot be taken back, so a lost site waits for the longest of its servers'. One stall therefore lengthens the
// grant only a little, and the rest of what it calls for is leeway: a wait before the report, which a grantor drops once
// the server's neighbours have gone too. No safety rests on it. See journal/leeway.md.

// onceStretched is the longest lease that one stall brings. A site 70 ms away is then still reported within twice the least time.
func onceStretched(configured time.Duration) time.Duration { return Longest(configured) * 7 / 16 }

// slowRun follows the waits that call for more than that.
type slowRun struct{ firstEnded, lastEnded clock.Boot }

// again notes one, and reports whether another came just before it. The renewals that one stall has held up count as one.
func (r *slowRun) again(now clock.Boot, wait time.Duration) bool {
	if r.lastEnded == 0 || now.Sub(r.lastEnded) > stretchFor {
		r.firstEnded = now
	}
	r.lastEnded = now
	return now.Add(-wait) >= r.firstEnded
}

// leeway returns how much longer than its lease a server is waited for.
func (c *GrantorCore) leeway(g *grant) time.Duration {
	place := g.server.Place
	if g.last.Leeway == 0 ||
		c.mostHaveGone(g, func(other cluster.Place) bool { return other.Site == place.Site }) ||
		c.mostHaveGone(g, func(other cluster.Place) bool { return other == place }) {
		return 0
	}
	return g.last.Leeway
}

// mostHaveGone reports whether over half of a server's neighbours, and at least two, have fallen silent for good.
func (c *GrantorCore) mostHaveGone(g *grant, near func(cluster.Place) bool) bool {
	var neighbours, gone int
	for _, other := range c.grants {
		if other == g || !near(other.server.Place) {
			continue
		}
		if neighbours++; !other.last.Surrendered && (other.server.Fenced || slices.Contains(c.findings.Lapsed, other.server.Incarnation)) {
			gone++
		}
	}
	return gone >= 2 && 2*gone > neighbours
}
