package call

import (
	"cmp"
	"slices"
	"strings"
	"time"
	"unicode"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/call/hunt"
	"stayline/internal/call/leg"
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

// presentation says what one callee is told of a call.
type presentation struct {
	dir  directory.Directory
	hunt *dialler
	// path leads from the callee's branch back to what was dialled. target is the first of it, with the nearest public number.
	path   []*hunt.Branch
	target routing.Target
	caller routing.Party
	trunk  directory.Trunk
	domain string
	// carrier says that the callee is trusted with numbers that are marked private.
	carrier bool
}

// present sets the From and To of a leg that we call, and returns the headers that say more about the call.
func (d *dialler) present(t *leg.Turn, l, waiting *leg.Leg, caller routing.Party) txn.Fields {
	p := d.presentation(t, l, caller)
	return p.identity(l) + p.purpose(l) + p.diversions() + p.extras(l, waiting)
}

func (d *dialler) presentation(t *leg.Turn, l *leg.Leg, caller routing.Party) presentation {
	p := presentation{dir: t.Directory, hunt: d, path: d.Path(l.Place.Branch), caller: caller, trunk: t.TrunkOf(l)}
	p.target, p.carrier = p.path[0].Target, l.Trunk != "" && !p.trunk.IsFeatureServer()
	for _, b := range p.path {
		if p.target.Number == "" {
			p.target.Number, p.target.Label = b.Target.Number, b.Target.Label
		}
	}
	tenant, _ := t.Directory.Tenant(p.target.Tenant)
	if p.domain = cmp.Or(p.trunk.Domain, sip.WithoutPort(p.trunk.Host), tenant.Domain); p.target.Feature {
		p.domain = tenant.Domain
	}
	return p
}

func (p *presentation) uri(number string) string {
	return sip.URI(routing.ForTrunk(p.trunk, number), p.domain)
}

// identity says who calls.
func (p *presentation) identity(l *leg.Leg) (fields txn.Fields) {
	id := routing.Present(p.dir, p.caller, p.target)
	uri := p.uri(id.Number)
	if id.Withheld { // RFC 3323 §4.1.1.3.
		uri, id.Name, fields = anonymousURI, cmp.Or(id.Name, "Anonymous"), fields.With("Privacy", "id")
	}
	displaced := p.trunk.FromUser != "" && !id.Withheld && id.Number != ""
	if p.trunk.FromUser != "" {
		uri = sip.URI(p.trunk.FromUser, p.domain)
	}
	if displaced && (!p.carrier || isNumber(id.Number) && !p.trunk.Sign) { // The account says who pays. A signature is for the tenant's number.
		id.Asserted = id.Number
	}
	if p.target.Label != "" && l.IsPhone() { // Every phone shows this name, and few show anything else.
		id.Name = p.target.Label + ": " + cmp.Or(id.Name, id.Number)
	}
	verstat, attested := p.verdict(l, id)
	l.Local, fields = nameAddress(id.Name, uri+verstat), fields+attested
	if signature := p.hunt.Signed; signature != nil && p.carrier && !p.target.Emergency {
		if !id.Withheld && !isNumber(id.Number) { // Its carrier has put some word in the number's place.
			fields = fields.With("Privacy", "id")
		}
		id.Asserted, l.Remote, fields = signature.From, "<"+p.uri(signature.To)+">", fields+signature.Fields
	} else if p.carrier {
		fields += p.path[0].Signature + p.hunt.signatures[l.ID].putOn(l)
	}
	if (p.carrier || displaced) && id.Asserted != "" {
		fields = fields.With("P-Asserted-Identity", "<"+p.uri(id.Asserted)+">")
	}
	return fields
}

// purpose says what was dialled, and for whom.
func (p *presentation) purpose(l *leg.Leg) (fields txn.Fields) {
	if p.target.Emergency {
		return fields.With("Priority", "emergency") + p.hunt.Location.at(l, provisionedLocation(p.dir, p.caller)).fields()
	}
	if p.target.Number != "" && !p.carrier {
		fields = fields.With("P-Called-Party-ID", nameAddress(p.target.Label, p.uri(p.target.Number))) // RFC 7315 §4.2.
		if l.IsPhone() {
			l.Remote = `"` + p.target.Number + `" ` + l.Remote
		}
	}
	if p.target.Intercom { // Each make of phone reads one of these. The last is RFC 5373's.
		fields = fields.With("Call-Info", "<sip:"+p.domain+">;answer-after=0").With("Alert-Info", "<sip:"+p.domain+">;info=alert-autoanswer").With("Answer-Mode", "Auto")
	}
	if p.target.Feature {
		fields = fields.With(auth.TenantHeader, p.target.Tenant).With(auth.MailboxHeader, p.mailbox())
	}
	return fields
}

// mailbox is the first phone or group of the tenant that the call tried, else the caller's own. An extension
// that only forwards has none.
func (p *presentation) mailbox() string {
	for _, b := range slices.Backward(p.path[1:]) {
		phone, _ := p.dir.Phone(b.Target.Tenant, b.Target.Name)
		_, isGroup := p.dir.Group(b.Target.Tenant, b.Target.Name)
		if b.Target.Tenant == p.target.Tenant && (isGroup || phone.HA1 != "" || phone.HA1SHA256 != "") {
			return b.Target.Name
		}
	}
	if p.caller.Tenant == p.target.Tenant {
		return p.caller.Extension
	}
	return ""
}

// diversions lists the forwards, the latest first (RFC 5806).
func (p *presentation) diversions() (fields txn.Fields) {
	for i, b := range p.path {
		if b.Target.Number != "" && (b.Target.Kind == routing.Trunks || b.Target.Kind == routing.URI) {
			fields += p.diversion(b.Target.Number, "unconditional", p.hides(b.Target.Tenant))
		}
		if i == len(p.path)-1 {
			break
		}
		// A group that rings a number outside its tenant diverts the call too.
		switch by := p.path[i+1].Target; {
		case by.Tenant == p.target.Tenant && !p.carrier:
			if b.Reason != "" {
				fields += p.diversion(by.Name, b.Reason, false)
			}
		case b.Reason != "" || b.Target.Kind == routing.Trunks || b.Target.Tenant != by.Tenant:
			phone, _ := p.dir.Phone(by.Tenant, by.Name)
			number := cmp.Or(by.Number, routing.PublicNumber(p.dir, by.Tenant, by.Name, p.target))
			fields += p.diversion(cmp.Or(number, routing.Anonymous), cmp.Or(b.Reason, "unconditional"), phone.Withhold || p.hides(by.Tenant))
		}
	}
	for _, earlier := range p.hunt.Diversions {
		if !p.carrier && privacy.Hidden(earlier) {
			earlier = "<" + anonymousURI + ">;privacy=full"
		}
		fields = fields.With("Diversion", earlier)
	}
	return fields
}

// hides reports whether the caller belongs to the tenant and is hidden, so that any number of that tenant would give it away.
func (p *presentation) hides(tenant string) bool {
	belongs := p.caller.Tenant == tenant && (p.caller.Extension != "" || p.caller.Feature)
	return belongs && routing.Present(p.dir, p.caller, p.target).Withheld
}

func (p *presentation) diversion(by, reason string, private bool) txn.Fields {
	uri, rest := p.uri(by), ";reason="+reason+";counter=1"
	if private {
		rest += ";privacy=full"
	}
	if private && !p.carrier {
		uri = anonymousURI
	}
	return txn.Fields("").With("Diversion", "<"+uri+">"+rest)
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
				value = privacy.Hide(value)
			}
			values = append(values, value)
		}
	}
	return values
}

// callerName returns the name in a carrier's From or, failing that, the one that it asserts for the same number. Another
// number there is that of whoever forwarded the call, or pays for it.
func callerName(req *sipgo.Request, trunk directory.Trunk) string {
	from := req.From()
	if strings.ContainsFunc(from.DisplayName, unicode.IsLetter) { // Carriers that know no name give the number in its place.
		return plainText(from.DisplayName)
	}
	number := func(uri sipgo.Uri) string { return routing.FromTrunk(trunk, sip.User(uri)) }
	for _, list := range append(sip.Values(req, "P-Asserted-Identity"), sip.Values(req, "Remote-Party-ID")...) {
		for _, item := range sip.Items(list) {
			if name, uri, found := sip.NameAddress(item); found && name != "" &&
				(routing.Names(trunk, sip.User(uri), number(from.Address)) || routing.Names(trunk, sip.User(from.Address), number(uri))) {
				return plainText(name)
			}
		}
	}
	return plainText(from.DisplayName)
}
