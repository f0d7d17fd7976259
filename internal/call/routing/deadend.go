package routing

import "stayline/internal/provision/directory"

// DeadEndToTenant is DeadEnd as the tenant may be told it. It takes another tenant's number for an outside one.
func DeadEndToTenant(dir directory.Directory, tenant, extension string, to directory.Destination) (reason string) {
	if target := Follow(dir, tenant, to); target.Number != "" && target.Tenant != tenant {
		dir = directory.Without(dir, target.Tenant)
	}
	return DeadEnd(dir, tenant, extension, to)
}

// DeadEnd is a directory.ForwardCheck. A number that only lacks a route is no dead end, since the operator may add that later.
func DeadEnd(dir directory.Directory, tenant, extension string, to directory.Destination) (reason string) {
	target := Follow(dir, tenant, to)
	t, _ := dir.Tenant(tenant)
	_, whole := tenantPlan(t).e164(string(to))
	switch {
	case (target.Kind == Phone || target.Kind == Forward) && target.Tenant == tenant && target.Name == extension && target.numberHours == nil:
		return "that leads back to the same phone"
	case target.Number != "": // It is one of ours. Where that leads may be another tenant's business.
	case target.Failure == Barred:
		return "the tenant may not call that country or premium number; the operator can add its prefix to `allow`"
	case target.Failure == NotFound && allDigits(string(to)) && !whole:
		return "that is not a whole number; write it with its area code, or with a plus and its country code"
	}
	return ""
}
