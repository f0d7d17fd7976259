package call

import (
	"maps"
	"slices"
	"strconv"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/call/leg"
	"stayline/internal/call/routing"
	"stayline/internal/sip/txn"
)

const limitCause = "limit"

// limits holds a call to the limits on concurrent calls. A new owner can do without its state.
type limits struct {
	counting bool // A Counted is on its way, and first INVITEs wait for it.
	rounds   rounds
}

// mayCount reports whether another count may be asked for.
func (m *limits) mayCount(now time.Time) bool {
	txn.Expired(&m.rounds.countAt, now)
	return !m.counting && m.rounds.countAt.IsZero()
}

func tenantScope(l *leg.Leg) Scope {
	if after := l.Place.TenantAfter; after > 0 {
		return Scope("tenant/" + l.Party.Tenant + "/" + strconv.FormatInt(after, 10))
	}
	return Scope("tenant/" + l.Party.Tenant)
}

func trunkScope(l *leg.Leg) Scope { return Scope("trunk/" + l.Trunk) }

// limited reports whether the leg counts: every leg to the outside does, from its INVITE until it leaves.
func limited(l *leg.Leg) bool { return !l.IsPhone() && (l.State == leg.Ringing || l.State == leg.Up) }

func (c *call) usesOf(l *leg.Leg) (uses []Scope) {
	if limited(l) && !l.Party.Feature && !c.isDoubled(l) { // A feature server is the tenant's inside.
		uses = append(uses, tenantScope(l))
	}
	if limited(l) && l.Trunk != "" {
		uses = append(uses, trunkScope(l))
	}
	if limited(l) && l.Place.Second != 0 {
		uses = append(uses, rateScope(l))
	}
	if c.forwards(l) && !c.isDoubled(l) {
		uses = append(uses, c.forwardScope())
	}
	return uses
}

func (c *call) Uses() []Scope {
	uses := c.roundScopes()
	for _, l := range c.Legs {
		uses = append(uses, c.usesOf(l)...)
		for _, agent := range l.Place.Occupies {
			uses = append(uses, Scope(agent))
		}
	}
	return uses
}

// needsCount reports whether the call has a leg that has still to pass the limits.
func (c *call) needsCount() bool {
	return c.findLeg(func(l *leg.Leg) bool { return limited(l) && !l.Place.Counted && !c.exemptFromCounts(l) }) != nil
}

// counted refuses the new legs that went past a limit. Each call is counted after it is stored, so calls that
// race on different servers may both be refused, but can never both pass. The newest leg goes first, and leaves room for the older.
func (m *limits) counted(s *step, e Counted) {
	m.counting = false
	uses := maps.Clone(e.Uses)
	for _, l := range slices.Backward(s.Legs) {
		if l.State != leg.Ringing || !limited(l) || l.Place.Counted {
			continue
		}
		l.Place.Counted = true
		tenant, _ := s.Directory.Tenant(l.Party.Tenant)
		trunk, _ := s.Directory.Trunk(l.Trunk)
		tenantLines, trunkLines := tenant.Lines(), trunk.Lines()
		tenantFull, trunkFull := !l.Party.Feature && uses[tenantScope(l)] > tenantLines, uses[trunkScope(l)] > trunkLines
		share := max(min(tenantLines, trunkLines)/forwardShare, minForwards)
		waits := s.forwards(l) && s.othersForwards(uses) >= share
		tooFast := trunk.CallsPerSecond > 0 && l.Place.Second != 0 && uses[rateScope(l)] > int(trunk.CallsPerSecond)
		if s.exemptFromCounts(l) {
			continue
		}
		if !tenantFull && !trunkFull && !waits && !tooFast {
			l.Place.Counted = l.Ours || s.Script == nil || !m.rounds.holdsBack(s, uses, share)
			continue
		}
		for _, scope := range s.usesOf(l) {
			uses[scope]--
		}
		switch {
		case !l.Ours:
			s.end(routing.Failure{Status: sipgo.StatusBusyHere, Cause: limitCause}, s.Now)
		case tenantFull:
			s.Hunt.failed(s, l, routing.Failure{Status: sipgo.StatusForbidden, Cause: limitCause}, false)
		case !trunkFull && !waits:
			s.Hunt.awaitRate(s, l)
		case !trunkFull:
			s.Hunt.awaitTurn(s, l)
		default:
			s.Hunt.branchOf(l).Flows = nil
			s.Hunt.failed(s, l, routing.Failure{Status: sipgo.StatusServiceUnavailable, Cause: limitCause}, true)
		}
	}
}

// limitLength starts the time of a leg that is being answered, if a tenant pays for it. The leg keeps that in any call that it joins.
func (s *step) limitLength(l *leg.Leg) {
	if tenant, _ := s.Directory.Tenant(l.Party.Tenant); !l.IsPhone() && !l.Party.Feature {
		l.Place.Until = s.Now.Add(routing.MaxCall(tenant))
	}
}

// lengthLimit is when the call, or one of its legs, will have lasted as long as it may; zero for never.
func (c *call) lengthLimit() time.Time {
	if c.Ended || c.exemptFromClearing() {
		return time.Time{}
	}
	limit := c.Until
	for _, l := range c.Legs {
		if l.State == leg.Up {
			limit = txn.Earliest(limit, l.Place.Until)
		}
	}
	return limit
}
