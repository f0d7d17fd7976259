package directory

import "cmp"

// checkShortRoutes refuses a route whose prefix is the bare country code of a tenant that it serves, whichever of the two
// comes last. A pair that is stored already stands in the way of no change.
func (e *edit) checkShortRoutes(next *Snapshot, given []Route) {
	for i, route := range given {
		ref := Ref{KindRoute, route.Tenant, route.Prefix}
		if numberPrefix.fits(route.Prefix) || e.base.holds(ref) {
			continue
		}
		for tenant := range next.Refs(KindTenant, route.Tenant, "") {
			if next.countryCode(tenant.Name) == route.Prefix {
				e.fail(place{"file.routes", i}, "prefix", "prefix %q is a tenant's country code, and needs its plus: +%[1]s", route.Prefix)
				break
			}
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

// countryCode is "" for a tenant that does not exist.
func (s *Snapshot) countryCode(name string) string {
	if tenant, exists := s.Tenant(name); exists {
		return cmp.Or(tenant.CountryCode, "1")
	}
	return ""
}
