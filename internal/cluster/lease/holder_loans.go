package lease

import (
	"slices"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	"stayline/internal/store"
)

// loanStep is the least by which a standby is told that its loan has grown.
const loanStep = 20 * time.Millisecond

// agreedLoan is one that a majority of grantors have made.
type agreedLoan struct {
	of      ident.Incarnation
	standby cluster.Standby
	until   clock.Boot // On this holder's clock, and earlier than any of those grantors' own ends.
}

// judgeLoans follows the loans of every server's addresses: the standby needs their ends, and the others send it the audio.
func (c *HolderCore) judgeLoans(now clock.Boot, effects *HolderEffects) {
	ends := map[LoanID][]clock.Boot{}
	var agreed []LoanID
	for i := range c.grantors {
		s := &c.grantors[i].last
		if s.Version != c.view.Members.Version || len(s.LoansLeft) != len(s.Findings.Loans) {
			continue
		}
		for k, id := range s.Findings.Loans {
			if ends[id] = append(ends[id], s.Echo.Add(usable(s.LoansLeft[k]))); len(ends[id]) == c.majority() {
				agreed = append(agreed, id)
			}
		}
	}
	c.loans = slices.DeleteFunc(c.loans, func(l agreedLoan) bool {
		over := now >= l.until
		if over {
			effects.Verdicts = append(effects.Verdicts, Verdict{Kind: LoanOver, Incarnation: l.of, Standby: l.standby})
		}
		return over
	})
	for _, id := range agreed {
		slices.Sort(ends[id])
		if standby, recorded := c.view.Standbys[id.Of].Find(id.Copy); recorded {
			c.noteLoan(now, agreedLoan{id.Of, standby, ends[id][len(ends[id])-c.majority()]}, effects)
		}
	}
}

func (c *HolderCore) noteLoan(now clock.Boot, l agreedLoan, effects *HolderEffects) {
	at := slices.IndexFunc(c.loans, func(known agreedLoan) bool { return known.of == l.of && known.standby == l.standby })
	switch {
	case at < 0 && l.until > now:
		c.loans = append(c.loans, l)
	case at >= 0 && l.until.Sub(c.loans[at].until) >= loanStep:
		if c.loans[at] = l; l.standby.Server != c.self {
			return
		}
	default:
		return
	}
	effects.Verdicts = append(effects.Verdicts, Verdict{Kind: Lent, Incarnation: l.of, Standby: l.standby, At: l.until})
}

// standingIn lists the servers of which this one has an address on loan.
func (c *HolderCore) standingIn() (servers []ident.Incarnation) {
	for _, l := range c.loans {
		if l.standby.Server == c.self && !slices.Contains(servers, l.of) {
			servers = append(servers, l.of)
		}
	}
	return servers
}

// judgeStandbys says when a majority has seen a newer record of this server's standbys. Only grantors that answer under
// the list of members in a view with that record count, since any later list has the record too.
func (c *HolderCore) judgeStandbys(effects *HolderEffects) {
	recorded, seen := c.view.Standbys[c.self].Rev, 0
	if recorded <= c.standbysKnown {
		return
	}
	for i := range c.grantors {
		if s := &c.grantors[i].last; s.Version == c.view.Members.Version && s.Standbys >= recorded {
			seen++
		}
	}
	if seen >= c.majority() {
		c.standbysKnown = recorded
		effects.Verdicts = append(effects.Verdicts, Verdict{Kind: StandbysKnown, Incarnation: c.self, Rev: recorded})
	}
}

// lending is what a holder remembers of loans and standbys.
type lending struct {
	loans         []agreedLoan
	standbysKnown store.Revision
}
