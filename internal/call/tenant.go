package call

import (
	"cmp"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/call/leg"
	"stayline/internal/call/routing"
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

// aliasOf returns what the viewer has dialled or been shown for another tenant's party, or "" if the party's own identity tells no more.
func (s *step) aliasOf(party routing.Party, viewer string) string {
	if party.Tenant == viewer {
		return ""
	}
	seen := s.Record.For(viewer)
	switch dialled, _, _ := s.Directory.Number(seen.To); {
	case seen.Direction != "inbound" && dialled != "" && dialled != viewer && (dialled != party.Tenant || party.Extension == ""):
		return seen.To
	case party.Extension != "" || seen.From == party.String():
		return ""
	case seen.Direction == "inbound":
		return cmp.Or(seen.From, routing.Anonymous)
	}
	return routing.Anonymous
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
		if takesPart {
			all = append(all, summary)
		}
	}
	return all
}
