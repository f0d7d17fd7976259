package call

import (
	"slices"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/call/leg"
	"stayline/internal/cluster"
	"stayline/internal/provision/directory"
	"stayline/internal/sip/auth"
)

// TenantOf returns the tenant that a new call is from or, if it comes by a trunk, for. It is empty for an unknown number.
func TenantOf(dir directory.Directory, caller auth.Caller, req *sipgo.Request) string {
	if caller.Trunk == "" {
		return caller.Tenant
	}
	party, _ := route(dir, caller, req)
	return party.Tenant
}

// outlives reports whether a tenant has been deleted since the call reached it. Any that has its name now is a stranger to the call.
func (s *step) outlives(tenant string) bool {
	return directory.DeletedBetween(s.env.Directory, tenant, s.reachedAt(tenant), s.Now)
}

func (c *call) reachedAt(tenant string) time.Time {
	for _, reached := range c.Record.Reached {
		if reached.Tenant == tenant {
			return reached.At
		}
	}
	return c.Record.StartedAt
}

// hideNamesakes takes those strangers out of the step's directory, since all else in a call knows a tenant by name.
func (s *step) hideNamesakes() {
	hide := func(tenant string) {
		if tenant != "" && s.outlives(tenant) {
			s.Directory = directory.Without(s.Directory, tenant)
		}
	}
	hide(s.Record.Tenant)
	for _, reached := range s.Record.Reached {
		hide(reached.Tenant)
	}
}

// othersSummaries describes the call to each other tenant that has a leg in it, as its record will.
func (c *call) othersSummaries() (all []cluster.CallSummary) {
	for _, reached := range c.Record.Reached {
		summary, takesPart := cluster.CallSummary{Tenant: reached.Tenant, From: reached.From, To: reached.To, StartedAt: reached.At, Ended: c.Recorded}, false
		for _, l := range c.Legs {
			if l.Party.Tenant == reached.Tenant && l.State != leg.Clearing && !summary.Answered {
				summary.SIPCallID, summary.Answered, takesPart = l.CallID, l.Life.Answered(), true
			}
		}
		if c.Script != nil && c.Script.Target.Tenant == reached.Tenant {
			summary.Answered, takesPart = c.answered(), true
		}
		if takesPart {
			summary.Parties = c.otherParties(summary)
			all = append(all, summary)
		}
	}
	return all
}

// otherParties lists who is in the call for a summary's tenant, besides the two that it names.
func (c *call) otherParties(summary cluster.CallSummary) (parties []string) {
	for _, l := range c.Legs {
		party := l.Party.String()
		if l.Party.Tenant == summary.Tenant && l.State != leg.Clearing && party != "" && party != summary.From && party != summary.To && !slices.Contains(parties, party) {
			parties = append(parties, party)
		}
	}
	return parties
}
