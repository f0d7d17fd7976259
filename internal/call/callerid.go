package call

import (
	"cmp"
	"slices"
	"strings"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/call/routing"
	"stayline/internal/sip"
	"stayline/internal/sip/auth"
	"stayline/internal/sip/txn"
)

const maxDiversions = 8

// present sets the From of a leg that we call, and returns the headers that say more about the caller.
func (s *step) present(l *leg, caller routing.Party) (fields txn.Fields) {
	path := s.Hunt.path(l.Branch)
	target := path[0].Target
	for _, b := range path {
		target.Number = cmp.Or(target.Number, b.Target.Number)
	}
	tenant, _ := s.Directory.Tenant(target.Tenant)
	trunk, isTrunk := s.Directory.Trunk(l.Trunk)
	uri := func(number string) string {
		return sipURI(routing.ForTrunk(trunk, number), cmp.Or(trunk.Domain, withoutPort(trunk.Host), tenant.Domain))
	}
	id := routing.Present(s.Directory, caller, target)
	l.Local = nameAddress(id.Name, uri(id.Number))
	if id.Withheld {
		l.Local, fields = `"Anonymous" <sip:anonymous@anonymous.invalid>`, fields.With("Privacy", "id") // RFC 3323 §4.1.1.3.
	}
	if isTrunk && id.Asserted != "" {
		fields = fields.With("P-Asserted-Identity", "<"+uri(id.Asserted)+">")
	}
	if target.Emergency {
		fields = fields.With("Priority", "emergency")
	}
	diverted := func(by, reason string) {
		fields = fields.With("Diversion", "<"+uri(by)+">;reason="+reason+";counter=1")
	}
	for i, b := range path {
		if b.Target.Number != "" && (b.Target.Kind == routing.Trunks || b.Target.Kind == routing.URI) {
			diverted(b.Target.Number, "unconditional")
		}
		if b.Reason == "" {
			continue
		}
		if by := path[i+1].Target; isTrunk || by.Tenant != target.Tenant {
			diverted(cmp.Or(by.Number, routing.PublicNumber(s.Directory, by.Tenant, by.Name)), b.Reason)
		} else {
			diverted(by.Name, b.Reason)
		}
	}
	for _, earlier := range s.Hunt.Diversions {
		fields = fields.With("Diversion", earlier)
	}
	return fields
}

// diversionsOf returns a carrier's Diversion headers. A phone's are not believed.
func diversionsOf(req *sipgo.Request, caller auth.Caller) []string {
	if caller.Trunk == "" {
		return nil
	}
	values := slices.DeleteFunc(sip.Values(req, "Diversion"), func(v string) bool { return len(v) > 256 || strings.ContainsAny(v, "\r\n") })
	return values[:min(len(values), maxDiversions)]
}
