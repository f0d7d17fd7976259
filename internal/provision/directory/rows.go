package directory

import (
	"cmp"
	"strings"

	"stayline/internal/base/limit"
)

// tenantOf returns a row's tenant, which it creates if need be.
func (e *edit) tenantOf(at place, row PhoneRow) Tenant {
	tenant, named := e.tenants[row.Tenant]
	if !named {
		var exists bool
		if tenant, exists = e.base.Tenant(row.Tenant); !exists {
			tenant.Name, tenant.CountryCode = row.Tenant, row.CountryCode
		}
		tenant.Domain = cmp.Or(tenant.Domain, strings.ToLower(row.Domain))
		e.tenant(at, tenant)
	}
	return tenant
}

func (e *edit) phoneRow(at place, row PhoneRow) {
	tenant, domain := e.tenantOf(at, row), strings.ToLower(row.Domain)
	if code := cmp.Or(tenant.CountryCode, "1"); cmp.Or(row.CountryCode, code) != code {
		e.fail(at, "country_code", "tenant %s has the country code %s, not %.20s; `stayline apply` can change it", row.Tenant, code, row.CountryCode)
	}
	if domain != tenant.Domain && domain != "" {
		e.fail(at, "domain", "tenant %s has the domain %s, not %s; a tenant has one domain, which `stayline apply` can change", row.Tenant, tenant.Domain, domain)
	}
	phone, _ := e.base.Phone(row.Tenant, row.Extension)
	e.checkPasswordStart(at, tenant, phone, row.Password)
	e.checkStart(at, "auth_user", row.AuthUser, cmp.Or(phone.AuthUser, phone.Extension))
	e.checkStart(at, "realm", row.Realm, phone.Realm)
	phone.Extension, phone.Name = row.Extension, cmp.Or(row.Name, phone.Name)
	phone.CallerID = cmp.Or(e.withPlus(at, "caller_id", tenant, row.CallerID), phone.CallerID)
	phone.EmergencyCallerID = cmp.Or(e.withPlus(at, "emergency_caller_id", tenant, row.EmergencyCallerID), phone.EmergencyCallerID)
	phone.AuthUser = cmp.Or(row.AuthUser, phone.AuthUser)
	phone.Realm = cmp.Or(row.Realm, phone.Realm)
	if row.HA1 != "" && row.Password == "" && domain != row.Domain {
		phone.Realm = cmp.Or(row.Realm, row.Domain) // Unlike a domain, the realm in a hash keeps its case.
	}
	phone.Password, phone.HA1, phone.HA1SHA256 = row.Password, row.HA1, ""
	e.phone(at, tenant, phone.withSettingsOf(row))
}

func (p Phone) withSettingsOf(row PhoneRow) Phone {
	p.Withhold, p.DoNotDisturb, p.SRTP = p.Withhold || row.Withhold, p.DoNotDisturb || row.DoNotDisturb, p.SRTP || row.SRTP
	p.RingSeconds, p.Record = cmp.Or(limit.Positive(row.RingSeconds), p.RingSeconds), cmp.Or(row.Record, p.Record)
	if given := row.Forward; given != nil && *given != (Forward{}) {
		old := cmp.Or(p.Forward, given)
		p.Forward = &Forward{
			Always: cmp.Or(given.Always, old.Always), Busy: cmp.Or(given.Busy, old.Busy),
			NoAnswer: cmp.Or(given.NoAnswer, old.NoAnswer), Unreachable: cmp.Or(given.Unreachable, old.Unreachable),
		}
	}
	if given := row.Voicemail; given != nil {
		old := cmp.Or(p.Voicemail, given)
		p.Voicemail = &Voicemail{
			PIN: given.PIN, Email: cmp.Or(given.Email, old.Email),
			MaxMessages: cmp.Or(given.MaxMessages, old.MaxMessages), MaxSeconds: cmp.Or(given.MaxSeconds, old.MaxSeconds),
		}
	}
	return p
}

func (e *edit) numberRow(at place, row NumberRow) {
	tenant, named := e.tenants[row.Tenant]
	if !named {
		var exists bool
		if tenant, exists = e.base.Tenant(row.Tenant); !exists {
			e.fail(at, "tenant", "there is no tenant %.80q; import its phones first, or correct the name", row.Tenant)
			return
		}
	}
	problems := len(e.problems)
	row.Number = e.withPlus(at, "number", tenant, row.Number)
	old, _ := e.base.NumberRow(row.Number)
	if old.Tenant != row.Tenant {
		old = NumberRow{}
	}
	row.Name, row.Hours, row.Record = cmp.Or(row.Name, old.Name), cmp.Or(row.Hours, old.Hours), cmp.Or(row.Record, old.Record)
	if row.Destination = e.wholeDestination(at, tenant, row.Destination, old.Destination); len(e.problems) == problems {
		e.needs(at, "tenant", Ref{Kind: KindTenant, Name: row.Tenant})
		e.number(at, row)
	}
}
