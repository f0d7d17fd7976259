package call

import (
	"cmp"
	"strings"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/call/routing"
	"stayline/internal/provision/directory"
	"stayline/internal/records"
	"stayline/internal/sip"
	"stayline/internal/sip/auth"
	"stayline/internal/sip/privacy"
	"stayline/internal/sip/txn"
)

const (
	maxDiversions = 8
	anonymousURI  = "sip:anonymous@anonymous.invalid"
)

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
	if id.Withheld { // RFC 3323 §4.1.1.3.
		l.Local, fields = nameAddress(cmp.Or(id.Name, "Anonymous"), anonymousURI), fields.With("Privacy", "id")
	}
	if isTrunk && id.Asserted != "" {
		fields = fields.With("P-Asserted-Identity", "<"+uri(id.Asserted)+">")
	}
	if target.Emergency {
		fields = fields.With("Priority", "emergency")
	}
	// A carrier is trusted with a number that is marked private, and nobody else is (RFC 5806 §4).
	diverted := func(by, reason string, private bool) {
		switch rest := ";reason=" + reason + ";counter=1"; {
		case !private:
			fields = fields.With("Diversion", "<"+uri(by)+">"+rest)
		case isTrunk:
			fields = fields.With("Diversion", "<"+uri(by)+">"+rest+";privacy=full")
		default:
			fields = fields.With("Diversion", "<"+anonymousURI+">"+rest+";privacy=full")
		}
	}
	for i, b := range path {
		if b.Target.Number != "" && (b.Target.Kind == routing.Trunks || b.Target.Kind == routing.URI) {
			diverted(b.Target.Number, "unconditional", false)
		}
		if b.Parent == root {
			break
		}
		// A group that rings a number outside its tenant diverts the call too.
		switch by := path[i+1].Target; {
		case by.Tenant == target.Tenant && !isTrunk:
			if b.Reason != "" {
				diverted(by.Name, b.Reason, false)
			}
		case b.Reason != "" || b.Target.Kind == routing.Trunks || b.Target.Tenant != by.Tenant:
			phone, _ := s.Directory.Phone(by.Tenant, by.Name)
			diverted(cmp.Or(by.Number, routing.PublicNumber(s.Directory, by.Tenant, by.Name)), cmp.Or(b.Reason, "unconditional"), phone.Withhold)
		}
	}
	for _, earlier := range s.Hunt.Diversions {
		if !isTrunk && privacy.Hidden(earlier) {
			earlier = "<" + anonymousURI + ">;privacy=full"
		}
		fields = fields.With("Diversion", earlier)
	}
	return fields
}

// reached returns how a call looks to another tenant whose number it rings.
func reached(dir directory.Directory, caller routing.Party, target routing.Target, now time.Time) records.Reached {
	id := routing.Present(dir, caller, target)
	if id.Withheld {
		id.Number = routing.Anonymous
	}
	return records.Reached{Tenant: target.Tenant, From: id.Number, FromName: id.Name, To: target.Number, At: now.UTC()}
}

// diversionsOf returns a carrier's Diversion headers. A phone's are not believed.
func diversionsOf(req *sipgo.Request, caller auth.Caller) (values []string) {
	if caller.Trunk == "" {
		return nil
	}
	for _, list := range sip.Values(req, "Diversion") {
		for _, value := range sip.Items(list) {
			if len(value) > 256 || len(values) == maxDiversions {
				continue
			}
			if privacy.Asked(req).History && !privacy.Hidden(value) {
				value = strings.ReplaceAll(value, ";privacy=off", "") + ";privacy=full"
			}
			values = append(values, value)
		}
	}
	return values
}
