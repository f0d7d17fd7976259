package directory

import (
	"fmt"
	"iter"
	"slices"
	"strings"
)

// reference is checked once the whole change is known, so that the order of a file does not matter.
type reference struct {
	at      place
	field   string
	target  Ref
	mustNot bool
	// user and tenant say what names a trunk.
	user   Kind
	tenant string
}

func (e *edit) needs(at place, field string, target Ref) {
	e.later = append(e.later, reference{at: at, field: field, target: target})
}

func (e *edit) needsTrunks(at place, user Kind, trunks []string) {
	for i, trunk := range bounded(e, at, "trunks", trunks, 1, maxGroupMembers) {
		e.later = append(e.later, reference{at: at, field: fmt.Sprint("trunks.", i), target: Ref{Kind: KindTrunk, Name: trunk}, user: user})
	}
}

func (e *edit) needsDestination(at place, field, tenant string, to Destination) {
	switch scheme, _, _ := strings.Cut(string(to), ":"); scheme {
	case "trunk":
		e.match(at, field, string(to), trunkTarget)
	case mailboxScheme:
		e.match(at, field, string(to), mailboxTarget)
	case "sip", "sips":
		e.match(at, field, string(to), sipTarget)
	default:
		e.match(at, field, string(to), extension)
	}
	if target, provisioned := to.target(tenant); provisioned {
		e.later = append(e.later, reference{at: at, field: field, target: target, tenant: tenant})
	}
}

// shortestOutsideNumber tells a number that the tenant would dial from a mistyped extension.
const shortestOutsideNumber = 7

// target returns the trunk, mailbox or extension without which the destination leads nowhere.
func (d Destination) target(tenant string) (Ref, bool) {
	to := string(d)
	if rest, ok := strings.CutPrefix(to, "trunk:"); ok {
		name, _, _ := strings.Cut(rest, "/")
		return Ref{Kind: KindTrunk, Name: name}, true
	}
	if extension, is := d.Mailbox(); is {
		return Ref{kindMailbox, tenant, extension}, true
	}
	outside := strings.Contains(to, ":") || e164.fits(to) || len(to) >= shortestOutsideNumber && dialled.fits(to)
	return Ref{KindPhone, tenant, to}, !outside
}

// leads reports whether a reference finds something. Any extension, a mailbox code or an emergency number stands for a phone.
func (s *Snapshot) leads(target Ref) bool {
	if s.has(target) || target.isMailboxCode() {
		return true
	}
	_, listed := s.Emergency(target.Tenant, target.Name)
	return listed && target.Kind == KindPhone
}

// has is leads without the codes and emergency numbers.
func (s *Snapshot) has(target Ref) bool {
	switch target.Kind {
	case KindPhone:
		_, found := s.Named(target.Tenant, target.Name)
		return found
	case kindMailbox:
		_, found := s.Mailbox(target.Tenant, target.Name)
		return found
	}
	return s.holds(target)
}

func (e *edit) checkReferences(next *Snapshot) {
	for _, r := range e.later {
		switch {
		case r.mustNot && next.table.Get(r.target.key()) != nil:
			e.fail(r.at, r.field, "extension %s is taken by %s", r.target.Name, r.target)
		case r.target.Kind == kindMailbox && !next.leads(r.target):
			e.fail(r.at, r.field, "there is no %s; give that phone or group `voicemail`, or correct the name", r.target)
		case !r.mustNot && !next.leads(r.target):
			e.fail(r.at, r.field, "there is no %s; provision it first, or correct the name", r.target)
		case next.misuse(r.user, r.tenant, r.target) != "":
			e.fail(r.at, r.field, "%s", next.misuse(r.user, r.tenant, r.target))
		}
	}
	if len(e.problems) > 0 {
		return
	}
	// Only deletions, those of mailboxes too, and a change in a tenant's country or in whom a trunk serves, can break what the change does not name. "" stands for all tenants.
	affected := map[string]bool{}
	for key, value := range e.writes {
		if kind := Kind(key[0]); value == nil && (slices.Contains(extensionKinds, kind) || kind == KindTrunk || kind == KindEmergency) || e.closesMailbox(next, key) {
			affected[refOf(key).Tenant] = true
		}
	}
	for tenant := range e.tenants {
		if was := e.base.countryCode(tenant); was != "" && was != next.countryCode(tenant) {
			affected[tenant] = true
		}
	}
	for _, trunk := range next.trunks {
		if old, exists := e.base.Trunk(trunk.Name); exists && !slices.Equal(old.Serves, trunk.Serves) {
			affected[""] = true
		}
		for _, tenant := range trunk.Serves {
			if served := (Ref{Kind: KindTenant, Name: tenant}); !next.leads(served) {
				e.problems = append(e.problems, Problem{"delete", fmt.Sprintf("trunk %s still serves %s; change it first", trunk.Name, served)})
			}
		}
	}
	if affected[""] {
		affected = map[string]bool{"": true}
	}
	for tenant := range affected {
		for user, target := range next.references(tenant, e.base) {
			if (!next.leads(target) || e.base.has(target) && !next.has(target)) && len(e.problems) < maxProblems {
				e.problems = append(e.problems, Problem{"delete", fmt.Sprintf("%s still needs %s; change it first", user, target)})
			} else if misuse := next.misuse(user.Kind, next.Owner(user), target); misuse != "" && len(e.problems) < maxProblems {
				e.problems = append(e.problems, Problem{"file.trunks", fmt.Sprintf("%s: %s", user, misuse)})
			}
		}
	}
}

// references yields each thing of a tenant, or of all, with what it needs. A destination that could be an outside number needs
// the extension that it led to before.
func (s *Snapshot) references(tenant string, before *Snapshot) iter.Seq2[Ref, Ref] {
	return func(yield func(Ref, Ref) bool) {
		for _, kind := range slices.Concat([]Kind{KindTenant}, extensionKinds, []Kind{KindNumber, KindRoute, KindEmergency}) {
			things := s.things(kind, tenant)
			if kind == KindPhone {
				things = s.phonesWithSettings(tenant)
			}
			for ref, thing := range things {
				for _, target := range before.needsOf(ref.Tenant, thing) {
					if !yield(ref, target) {
						return
					}
				}
			}
		}
	}
}

// phonesWithSettings passes over the usual phone without decoding it.
func (s *Snapshot) phonesWithSettings(tenant string) iter.Seq2[Ref, any] {
	return func(yield func(Ref, any) bool) {
		for key, value := range s.table.Scan(prefix(KindPhone, tenant), "") {
			if isBarePhone(value) {
				continue
			}
			if ref := refOf(key); !yield(ref, s.thing(ref)) {
				return
			}
		}
	}
}

func (s *Snapshot) needsOf(tenant string, thing any) (targets []Ref) {
	var destinations map[string]Destination
	var trunks []string
	switch thing := thing.(type) {
	case Tenant:
		for _, desk := range thing.EmergencyNotify {
			targets = append(targets, Ref{KindPhone, thing.Name, desk})
		}
	case Phone:
		destinations = thing.destinations()
	case feature:
		destinations = thing.destinations()
	case NumberRow:
		tenant, destinations = thing.Tenant, thing.destinations()
	case Route:
		trunks = thing.Trunks
	case Emergency:
		trunks = thing.Trunks
	}
	for _, to := range destinations {
		if target, provisioned := to.target(tenant); provisioned || s.leads(target) {
			targets = append(targets, target)
		}
	}
	for _, name := range trunks {
		targets = append(targets, Ref{Kind: KindTrunk, Name: name})
	}
	return targets
}

// destinations returns the phone's forwards by the name of their field.
func (p Phone) destinations() map[string]Destination {
	if p.Forward == nil {
		return nil
	}
	all := map[string]Destination{}
	for name, to := range map[string]Destination{
		"always": p.Forward.Always, "busy": p.Forward.Busy, "no_answer": p.Forward.NoAnswer, "unreachable": p.Forward.Unreachable,
	} {
		if to != "" {
			all["forward."+name] = to
		}
	}
	return all
}

func (g Group) destinations() map[string]Destination {
	all := map[string]Destination{}
	for i, member := range g.Members {
		all[fmt.Sprint("members.", i)] = member
	}
	if g.NoAnswer != "" {
		all["no_answer"] = g.NoAnswer
	}
	return g.Hours.with(all)
}
