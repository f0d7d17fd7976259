package lease

import (
	"net/netip"
	"slices"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	"stayline/internal/store"
)

// A grantor lends each address of a server whose grant has run out to one of the standbys that the server has recorded.
// While a loan runs, it grants the server nothing, and calls it quiet only if the fence names that standby as the heir.
// So whoever has a majority's loans is alone at the address, and no disk is needed. model/loans.pml checks this.

// LongestLoan is that of a loan in use. A grantor that has restarted assumes that one is running.
const LongestLoan = 400 * time.Millisecond

type loan struct {
	cluster.Standby
	since, until clock.Boot
	to           ident.NodeName
	toldAt       clock.Boot // When it was last in the effects.
}

// LoanSpan is the time for which a grantor has lent an address so far.
type LoanSpan struct {
	IP           netip.Addr
	Standby      ident.NodeName
	Since, Until clock.Boot
}

// tellLoans adds those that are due to the effects.
func (g *grant) tellLoans(now clock.Boot, effects *GrantorEffects) {
	for i := range g.loans {
		if l := &g.loans[i]; l.toldAt == 0 || now >= l.until || now.Sub(l.toldAt) >= time.Second {
			l.toldAt = now
			effects.Loans = append(effects.Loans, LoanSpan{l.IP, l.to, l.since, l.until})
		}
	}
}

// lend begins and extends the loans of a server's addresses, and returns those that run.
func (c *GrantorCore) lend(now clock.Boot, g *grant, lapsed bool, effects *GrantorEffects) (running []LoanID) {
	g.tellLoans(now, effects)
	g.loans = slices.DeleteFunc(g.loans, func(l loan) bool { return c.reached(now, l.until) })
	if lapsed && c.reached(now, max(g.end(), g.assumedLoans)) || len(g.loans) > 0 {
		var offered []netip.Addr
		for _, standby := range g.standbys.List {
			if c.offer(now, g, standby, lapsed && !slices.Contains(offered, standby.IP)) {
				offered = append(offered, standby.IP)
			}
		}
	}
	for _, l := range g.loans {
		running = append(running, LoanID{g.server.Incarnation, l.Copy})
	}
	return running
}

// offer reports whether the standby is there to take a loan. It gets one if it has the first turn or is using it.
// One without a lease of its own gets none: after an outage, each server could else keep the next from its lease for good.
func (c *GrantorCore) offer(now clock.Boot, g *grant, standby cluster.Standby, first bool) bool {
	to := find(c.grants, standby.Server)
	if to == nil || to.server.Fenced || !to.last.Holding || to.last.Version != c.view.Members.Version ||
		to.heardAt == 0 || now.Sub(to.heardAt) >= max(g.last.Lease, to.last.Base)/2 || g.server.Fenced && !g.names(standby) {
		return false
	}
	length := min(max(to.length, Cautious), LongestLoan)
	if slices.Contains(to.last.StandingIn, g.server.Incarnation) {
		length = LongestLoan
	} else if back := !g.server.Fenced && !g.last.Surrendered && now.Sub(g.heardAt) < g.last.Lease/2; back || !first {
		return true
	}
	switch at, until := slices.IndexFunc(g.loans, func(l loan) bool { return l.IP == standby.IP }), to.heardAt.Add(length); {
	case at < 0 && now >= max(g.end(), g.assumedLoans) && !c.reached(now, until):
		g.loans = append(g.loans, loan{Standby: standby, since: now, until: until, to: to.server.Name})
	case at >= 0 && g.loans[at].Standby == standby:
		g.loans[at].until = max(g.loans[at].until, until)
	}
	return true
}

// names reports whether the server's fence gives the standby its address.
func (g *grant) names(standby cluster.Standby) bool {
	return slices.Contains(g.server.Heirs, standby.Heir())
}

// lentUntil is when no standby can be at the server's addresses on this grantor's word.
func (g *grant) lentUntil() clock.Boot { return g.lastLoan(func(loan) bool { return true }) }

// quietAt is when none but its heirs can be.
func (g *grant) quietAt() clock.Boot {
	return max(g.end(), g.lastLoan(func(l loan) bool { return !g.names(l.Standby) }))
}

func (g *grant) lastLoan(counts func(loan) bool) clock.Boot {
	until := g.assumedLoans
	for _, l := range g.loans {
		if counts(l) {
			until = max(until, l.until)
		}
	}
	return until
}

// loansLeft returns the time for which each loan in the findings still runs.
func (c *GrantorCore) loansLeft(now clock.Boot) (left []time.Duration) {
	if len(c.findings.Loans) == 0 {
		return nil
	}
	for _, g := range c.grants {
		for _, l := range g.loans {
			left = append(left, l.until.Sub(now))
		}
	}
	return left
}

// standbysOf returns the revision of a server's standbys, unless a loan may be running under an earlier one.
func (c *GrantorCore) standbysOf(now clock.Boot, inc ident.Incarnation) store.Revision {
	if g := find(c.grants, inc); g != nil && now >= g.lentUntil() {
		return g.standbys.Rev
	}
	return 0
}
