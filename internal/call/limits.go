package call

import (
	"cmp"
	"slices"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/call/leg"
	"stayline/internal/call/routing"
)

const limitCause = "limit"

// limits holds a call to the limits on concurrent calls. A new owner can do without its state.
type limits struct {
	saved    []Scope // The Uses of the last save that anything waited for.
	counting bool    // A Counted is on its way, and first INVITEs wait for it.
}

func tenantScope(l *leg.Leg) Scope { return Scope("tenant/" + l.Party.Tenant) }
func trunkScope(l *leg.Leg) Scope  { return Scope("trunk/" + l.Trunk) }

// limited reports whether the leg counts: every leg to the outside does, from its INVITE until it leaves.
func limited(l *leg.Leg) bool { return !l.IsPhone() && (l.State == leg.Ringing || l.State == leg.Up) }

func (c *call) Uses() []Scope {
	var uses []Scope
	for _, l := range c.Legs {
		if !limited(l) {
			continue
		}
		if !l.Party.Feature { // A feature server is the tenant's inside.
			uses = append(uses, tenantScope(l))
		}
		if l.Trunk != "" {
			uses = append(uses, trunkScope(l))
		}
	}
	return uses
}

// needsCount reports whether the coming save adds a use that has still to pass the limits.
func (m *limits) needsCount(c *call) bool {
	if c.Emergency || c.findLeg(func(l *leg.Leg) bool { return limited(l) && !l.Place.Counted }) == nil {
		return false
	}
	left := slices.Clone(m.saved)
	for _, scope := range c.Uses() {
		i := slices.Index(left, scope)
		if i < 0 {
			return true
		}
		left = slices.Delete(left, i, i+1)
	}
	return false
}

// counted refuses the new legs that went past a limit. Each call is counted after it is stored, so calls that
// race on different servers may both be refused, but can never both pass.
func (m *limits) counted(s *step, e Counted) {
	m.counting = false
	for _, l := range s.Legs {
		if l.State != leg.Ringing || !limited(l) || l.Place.Counted || s.Emergency {
			continue
		}
		l.Place.Counted = true
		tenant, _ := s.Directory.Tenant(l.Party.Tenant)
		trunk, _ := s.Directory.Trunk(l.Trunk)
		tenantFull := !l.Party.Feature && e.Uses[tenantScope(l)] > cmp.Or(tenant.MaxCalls, routing.DefaultTenantCalls)
		trunkFull := e.Uses[trunkScope(l)] > cmp.Or(trunk.MaxCalls, routing.DefaultTrunkCalls)
		switch {
		case !tenantFull && !trunkFull:
		case !l.Ours:
			s.end(routing.Failure{Status: sipgo.StatusBusyHere, Cause: limitCause}, s.Now)
		case s.Hunt.branchOf(l).Target.Emergency:
		case tenantFull:
			s.Hunt.failed(s, l, routing.Failure{Status: sipgo.StatusForbidden, Cause: limitCause}, false)
		default:
			s.Hunt.branchOf(l).Flows = nil
			s.Hunt.failed(s, l, routing.Failure{Status: sipgo.StatusServiceUnavailable, Cause: limitCause}, true)
		}
	}
}
