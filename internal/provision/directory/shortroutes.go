package directory

import (
	"cmp"
	"strings"
)

// checkShortRoutes refuses a route whose prefix is the bare country code of a tenant that it serves, whichever of the two
// comes last, and a longer one that seems to have lost its plus. What is stored already stands in the way of no change.
func (e *edit) checkShortRoutes(next *Snapshot, given []Route) {
	for i, route := range given {
		ref := Ref{KindRoute, route.Tenant, route.Prefix}
		if numberPrefix.fits(route.Prefix) || e.base.holds(ref) {
			continue
		}
		codes := map[string]bool{}
		for tenant := range next.Refs(KindTenant, route.Tenant, "") {
			codes[next.countryCode(tenant.Name)] = true
		}
		switch at, public := (place{"file.routes", i}), (Ref{KindRoute, route.Tenant, "+" + route.Prefix}); {
		case codes[route.Prefix]:
			e.fail(at, "prefix", "prefix %q is a tenant's country code, and needs its plus: +%[1]s", route.Prefix)
		case !next.holds(public) && (e.base.holds(public) || looksPublic(route.Prefix, codes)):
			e.fail(at, "prefix", "prefix %q looks like +%[1]s without its plus; if it is a short number, give +%[1]s a route too", route.Prefix)
		}
	}
	for _, claim := range e.domains {
		code := next.countryCode(claim.tenant)
		for _, route := range []Ref{{KindRoute, claim.tenant, code}, {KindRoute, "", code}} {
			if code != e.base.countryCode(claim.tenant) && e.base.holds(route) && next.holds(route) {
				e.fail(claim.at, "country_code", "the country code of tenant %s would be %s, which %s takes for short numbers; correct the country code, or give that route a longer prefix", claim.tenant, code, route)
			}
		}
	}
}

// looksPublic reports whether a prefix begins with the only country code. One country's code may begin another's short numbers.
func looksPublic(prefix string, codes map[string]bool) bool {
	for code := range codes {
		if strings.HasPrefix(prefix, code) && len(codes) == 1 {
			return true
		}
	}
	return false
}

// countryCode is "" for a tenant that does not exist.
func (s *Snapshot) countryCode(name string) string {
	if tenant, exists := s.Tenant(name); exists {
		return cmp.Or(tenant.CountryCode, "1")
	}
	return ""
}
