package call

import (
	"cmp"
	"slices"

	"stayline/internal/call/leg"
	"stayline/internal/call/routing"
	"stayline/internal/sip"
)

// A tenant learns nothing of where another sends a call. So each leg keeps the number by which its tenant knows the far
// end, and a transfer passes on only that (journal/who-is-there.md).

// asCaller returns a waiting leg's party as it is to be shown.
func (s *step) asCaller(waiting *leg.Leg) routing.Party {
	party, t := waiting.Party, s.Transfer
	withheld := false
	if t != nil {
		party.Alias, party.Transferor, withheld = s.aliasOf(party, t.Party), t.Party.Extension, t.Withheld
	} else if p := s.Script; p.has(waiting) {
		party.Alias, party.Transferor, withheld = p.Alias, p.Transferor, p.Withheld
	}
	if withheld {
		party.Withheld, party.KeepsName = true, false
	}
	return party
}

// aliasOf returns the viewer's number for another tenant's party, or "" if the party's own identity tells no more.
func (s *step) aliasOf(party, viewer routing.Party) string {
	if party.Tenant == viewer.Tenant {
		return ""
	}
	known := s.knownTo(viewer)
	if owner, _, _ := s.Directory.Number(known); owner == party.Tenant && party.Extension != "" || known == s.shownTo(viewer, party).Visible() {
		return ""
	}
	return known
}

// knownTo falls back on the record, for a call that was stored without what its legs know.
func (s *step) knownTo(viewer routing.Party) string {
	if viewer.Knows != "" {
		return viewer.Knows
	}
	seen := s.Record.For(viewer.Tenant)
	if seen.Direction == "inbound" {
		return cmp.Or(seen.From, routing.Anonymous)
	}
	if owner, _, ours := s.Directory.Number(seen.To); ours && owner != viewer.Tenant {
		return seen.To
	}
	return routing.Anonymous
}

func (s *step) shownTo(viewer, party routing.Party) routing.Identity {
	return routing.Present(s.Directory, party, routing.Devices(viewer.Tenant, viewer.Extension))
}

func (s *step) learnCaller(callee, waiting *leg.Leg) {
	if callee.Party.Tenant != waiting.Party.Tenant {
		callee.Party.Knows = s.shownTo(callee.Party, s.asCaller(waiting)).Visible()
	}
}

// learnCallee leaves a leg that another tenant transfers with what it knew.
func (s *step) learnCallee(waiting *leg.Leg, calleesTenant, dialled string) {
	if tenant := waiting.Party.Tenant; calleesTenant != tenant && (s.Transfer == nil || s.Transfer.Party.Tenant == tenant) {
		waiting.Party.Knows = cmp.Or(dialled, routing.Anonymous)
	}
}

// learnWayOut gives the waiting leg the public number by which the call left its tenant on the way to a branch, if it did.
func (d *dialler) learnWayOut(s *step, branch int) {
	waiting := s.leg(d.For)
	goesOn := s.Script != nil || s.Transfer != nil && s.Transfer.Consultation != ""
	if goesOn && d.Branches[0].Target.Tenant != waiting.Party.Tenant {
		return // It had left before this hunt, which may begin at a number that it never dialled.
	}
	for _, b := range slices.Backward(d.Path(branch)) {
		if b.Target.Tenant != waiting.Party.Tenant {
			s.learnCallee(waiting, d.Branches[branch].Target.Tenant, b.Target.Number)
			return
		}
	}
}

// introduce tells the phones of a transfer that is being made whom they now talk to. A blind one's target knows from its INVITE.
func (s transfers) introduce(transferee, target *leg.Leg) {
	t := s.Transfer
	if t.Consultation != "" && target != nil {
		s.show(target, s.shownTo(target.Party, s.asCaller(transferee)))
	}
	switch {
	case transferee.Party.Tenant != t.Party.Tenant:
	case target == nil:
		s.show(transferee, routing.Identity{Number: t.To})
	case target.Party.Tenant != t.Party.Tenant:
		s.show(transferee, routing.Identity{Number: transferee.Party.Knows})
	case target.IsPhone() || !target.Ours:
		s.show(transferee, s.shownTo(transferee.Party, target.Party))
	default: // A colleague's forward may lead to a private number.
		s.show(transferee, routing.Identity{Number: t.To})
	}
}

// show changes what a phone displays.
func (s *step) show(l *leg.Leg, id routing.Identity) {
	if !l.IsPhone() {
		return
	}
	tenant, _ := s.Directory.Tenant(l.Party.Tenant)
	if id.Visible() == routing.Anonymous {
		l.Show(nameAddress(cmp.Or(id.Name, "Anonymous"), anonymousURI))
	} else {
		l.Show(nameAddress(id.Name, sip.URI(id.Number, tenant.Domain)))
	}
}
