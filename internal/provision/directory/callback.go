package directory

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
)

// Callback implements Directory. Where no caller ID is set, it is the tenant's number that leads closest to the phone.
func (s *Snapshot) Callback(tenant, extension string) string {
	phone, _ := s.Phone(tenant, extension)
	t, exists := s.Tenant(tenant)
	if set := cmp.Or(phone.EmergencyCallerID, phone.CallerID, t.CallerID); set != "" || !exists {
		return set
	}
	best, bestRank := "", -1
	for _, number := range collect[NumberRow](s, KindNumber, tenant) {
		rank := 0
		group, isGroup := s.Group(tenant, string(number.Destination))
		switch _, isPhone := s.Phone(tenant, string(number.Destination)); {
		case string(number.Destination) == extension:
			rank = 3
		case slices.Contains(group.Members, Destination(extension)):
			rank = 2
		case isGroup || isPhone:
			rank = 1
		}
		if rank > bestRank {
			best, bestRank = number.Number, rank
		}
	}
	return best
}

// checkCallerIDs refuses a change that takes a number from a tenant which goes on showing it, since a call back would miss it.
func (e *edit) checkCallerIDs(next *Snapshot) {
	losers := map[string]bool{}
	for key, value := range e.writes {
		if value == nil && Kind(key[0]) == kindTenantNumber {
			losers[refOf(key).Tenant] = true
		}
	}
	for _, name := range slices.Sorted(maps.Keys(losers)) {
		check := func(user Ref, number string) {
			if own := (Ref{kindTenantNumber, name, number}); e.base.has(own) && !next.has(own) && len(e.problems) < maxProblems {
				e.problems = append(e.problems, Problem{"numbers", fmt.Sprintf("%s still shows %s as a caller ID; change it first", user, number)})
			}
		}
		tenant, _ := next.Tenant(name)
		check(Ref{Kind: KindTenant, Name: name}, tenant.CallerID)
		for phone := range next.Phones(name) {
			check(Ref{KindPhone, name, phone.Extension}, phone.CallerID)
			if phone.EmergencyCallerID != phone.CallerID {
				check(Ref{KindPhone, name, phone.Extension}, phone.EmergencyCallerID)
			}
		}
	}
}

// EmergencyWarnings names the first tenants that lack an emergency number or a caller ID for it, or have an extension with its digits.
func (s *Snapshot) EmergencyWarnings() []string {
	return s.emergencyWarnings(func(string) bool { return true })
}

func (s *Snapshot) emergencyWarnings(concerns func(tenant string) bool) (warnings []string) {
	if len(collect[Emergency](s, KindEmergency, "")) == 0 {
		return nil
	}
	warnings = s.numberWarnings(concerns).Lines()
	for ref := range s.Refs(KindTenant, "", "") {
		if !concerns(ref.Name) {
			continue
		}
		if tenant, _ := decode[Tenant](s.table.Get(ref.key())); tenant.CallerID != "" {
			continue
		}
		for phone := range s.Phones(ref.Name) {
			if phone.EmergencyCallerID != "" || phone.CallerID != "" || phone.HA1 == "" && phone.HA1SHA256 == "" {
				continue
			}
			if len(warnings) >= maxProblems {
				return append(warnings, "more tenants have no caller ID for emergency calls")
			}
			shown := cmp.Or(s.Callback(ref.Name, phone.Extension), "only its extension, which cannot be called back")
			warnings = append(warnings, fmt.Sprintf("an emergency call from phone %s of %s would show %s; give the tenant a caller_id, "+
				"or each of its phones an emergency_caller_id", phone.Extension, ref.Name, shown))
			break
		}
	}
	return warnings
}

// warnings returns the EmergencyWarnings that concern a change which led from base to this snapshot. They name only
// tenants that the change touches, since a tenant may have made it.
func (s *Snapshot) warnings(change Change, base *Snapshot) []string {
	named := map[string]bool{}
	for _, tenant := range change.File.Tenants {
		named[tenant.Name] = true
	}
	for _, row := range change.Phones {
		named[row.Tenant] = true
	}
	for _, row := range change.Numbers {
		named[row.Tenant] = true
	}
	for _, ref := range change.Delete {
		named[base.Owner(ref)] = true
	}
	all := len(change.File.Emergency) > 0 || change.Prune || slices.ContainsFunc(change.Delete, func(ref Ref) bool { return ref.Kind == KindEmergency })
	return s.emergencyWarnings(func(tenant string) bool { return all || named[tenant] })
}
