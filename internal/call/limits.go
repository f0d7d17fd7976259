package call

import (
	"cmp"
	"slices"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/call/routing"
)

const limitCause = "limit"

func (l *leg) tenantScope() Scope { return Scope("tenant/" + l.Party.Tenant) }
func (l *leg) trunkScope() Scope  { return Scope("trunk/" + l.Trunk) }

// limited reports whether the leg counts: every leg to the outside does, from its INVITE until it leaves.
func (l *leg) limited() bool { return !l.isPhone() && (l.State == ringing || l.State == up) }

func (c *call) Uses() []Scope {
	var uses []Scope
	for _, l := range c.Legs {
		if !l.limited() {
			continue
		}
		if !l.Party.Feature { // A feature server is the tenant's inside.
			uses = append(uses, l.tenantScope())
		}
		if l.Trunk != "" {
			uses = append(uses, l.trunkScope())
		}
	}
	return uses
}

// needsCount reports whether the coming save adds a use that has still to pass the limits.
func (s *step) needsCount() bool {
	if s.Emergency || s.findLeg(func(l *leg) bool { return l.limited() && !l.Checked }) == nil {
		return false
	}
	left := slices.Clone(s.saved)
	for _, scope := range s.Uses() {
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
func (s *step) counted(e Counted) {
	s.counting = false
	for _, l := range s.Legs {
		if l.State != ringing || !l.limited() || l.Checked || s.Emergency {
			continue
		}
		l.Checked = true
		tenant, _ := s.Directory.Tenant(l.Party.Tenant)
		trunk, _ := s.Directory.Trunk(l.Trunk)
		tenantFull := !l.Party.Feature && e.Uses[l.tenantScope()] > cmp.Or(tenant.MaxCalls, routing.DefaultTenantCalls)
		trunkFull := e.Uses[l.trunkScope()] > cmp.Or(trunk.MaxCalls, routing.DefaultTrunkCalls)
		switch {
		case !tenantFull && !trunkFull:
		case !l.Ours:
			s.end(routing.Failure{Status: sipgo.StatusBusyHere, Cause: limitCause}, s.Now)
		case s.Hunt.Branches[l.Branch].Target.Emergency:
		case tenantFull:
			s.legFailed(l, routing.Failure{Status: sipgo.StatusForbidden, Cause: limitCause}, false)
		default:
			s.Hunt.Branches[l.Branch].Flows = nil
			s.legFailed(l, routing.Failure{Status: sipgo.StatusServiceUnavailable, Cause: limitCause}, true)
		}
	}
}
