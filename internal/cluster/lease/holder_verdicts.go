package lease

import (
	"maps"
	"slices"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/base/ident"
	"stayline/internal/cluster"
)

const (
	// sympathyFor is how long after its own trouble a holder ignores others' requests to be replaced:
	// the cause was probably common to all, and they recover at slightly different times.
	sympathyFor = 3 * AskFor
	// aloneFor is how long a server must have been the only one to ask. Several that ask point to a congested
	// store, and each replacement would add to its load and make the next one ask.
	aloneFor = 30 * time.Second
	// suspectEvery bounds what a server that is only slow costs the others in preparations.
	suspectEvery = time.Second
)

// others is what a holder remembers of other incarnations, so that it repeats a verdict no sooner than it should.
type others struct {
	suspectedAt map[ident.Incarnation]clock.Boot
	reportedAt  map[ident.Incarnation]clock.Boot
	askers      map[ident.NodeName]clock.Boot // When each node was last said to ask, within aloneFor.
	hung        map[ident.NodeName]clock.Boot // The same for those whose loops hang.
	quiet       map[ident.Incarnation]bool
}

func newOthers() others {
	return others{
		suspectedAt: map[ident.Incarnation]clock.Boot{}, reportedAt: map[ident.Incarnation]clock.Boot{},
		askers: map[ident.NodeName]clock.Boot{}, hung: map[ident.NodeName]clock.Boot{}, quiet: map[ident.Incarnation]bool{},
	}
}

// forget drops what the view has overtaken.
func (o *others) forget(view *cluster.View) {
	maps.DeleteFunc(o.suspectedAt, func(inc ident.Incarnation, _ clock.Boot) bool { return !view.Live(inc) })
	maps.DeleteFunc(o.reportedAt, func(inc ident.Incarnation, _ clock.Boot) bool { return !view.Live(inc) })
	maps.DeleteFunc(o.quiet, func(inc ident.Incarnation, _ bool) bool { return !view.Servers[inc].Fenced })
}

// judge turns a majority's findings into verdicts.
func (c *HolderCore) judge(now clock.Boot, effects *HolderEffects) {
	var quiet, silent, reported, asking, hung []ident.Incarnation // One entry for each grantor that says so.
	for i := range c.grantors {
		s := &c.grantors[i].last
		if s.Version != c.view.Members.Version {
			continue
		}
		quiet = append(quiet, s.Findings.Quiet...)
		if c.holding() && now.Sub(s.Echo) < c.Lease(now) {
			silent = append(silent, s.Findings.Silent...)
			reported = append(reported, s.Findings.Lapsed...)
			asking = append(asking, s.Findings.Asking...)
			hung = append(hung, s.Findings.Hung...)
		}
	}
	lapsed := c.agreed(reported)
	reported = append(reported, c.heeded(now, asking, hung)...)
	for _, inc := range c.agreed(silent) {
		if last, said := c.suspectedAt[inc]; c.view.Live(inc) && (!said || now.Sub(last) >= suspectEvery) {
			c.suspectedAt[inc] = now
			effects.Verdicts = append(effects.Verdicts, Verdict{Kind: Suspected, Incarnation: inc})
		}
	}
	for _, inc := range c.agreed(reported) {
		if last, said := c.reportedAt[inc]; c.view.Live(inc) && (!said || now.Sub(last) >= c.length.base()) {
			c.reportedAt[inc] = now
			effects.Verdicts = append(effects.Verdicts, Verdict{
				Kind: Reported, Incarnation: inc, Unheard: c.unheard(inc), Asked: !slices.Contains(lapsed, inc),
			})
		}
	}
	for _, inc := range c.agreed(quiet) {
		if c.view.Servers[inc].Fenced && !c.quiet[inc] {
			c.quiet[inc] = true
			effects.Verdicts = append(effects.Verdicts, Verdict{Kind: Quiet, Incarnation: inc})
		}
	}
}

// heeded returns the requests to be replaced that count. Loops that hang on over a third of the servers, or two, have a
// common cause, which would hang their heirs too.
func (c *HolderCore) heeded(now clock.Boot, asking, hung []ident.Incarnation) []ident.Incarnation {
	switch askers, hangs := c.recent(now, c.askers, asking), c.recent(now, c.hung, hung); {
	case c.askedWithin(now, sympathyFor):
	case askers == 1:
		return asking
	case hangs <= max(2, len(c.view.Servers)/3):
		return hung
	}
	return nil
}

// recent notes the nodes of the incarnations, and returns how many have been noted within aloneFor.
func (c *HolderCore) recent(now clock.Boot, noted map[ident.NodeName]clock.Boot, incarnations []ident.Incarnation) int {
	for _, inc := range incarnations {
		if c.view.Live(inc) {
			noted[c.view.Servers[inc].Name] = now
		}
	}
	maps.DeleteFunc(noted, func(_ ident.NodeName, at clock.Boot) bool { return now.Sub(at) > aloneFor })
	return len(noted)
}

func (c *HolderCore) unheard(inc ident.Incarnation) (least time.Duration) {
	for i := range c.grantors {
		if d, said := c.grantors[i].last.Unheard[inc]; said && (least == 0 || d < least) {
			least = d
		}
	}
	return least
}

// agreed returns the other incarnations that have a majority of the votes.
func (c *HolderCore) agreed(votes []ident.Incarnation) []ident.Incarnation {
	slices.Sort(votes)
	var agreed []ident.Incarnation
	for i, inc := range votes {
		if last := i + c.majority() - 1; inc != c.self && last < len(votes) && votes[last] == inc {
			agreed = append(agreed, inc)
		}
	}
	return slices.Compact(agreed)
}
