package directory

import (
	"cmp"
	"regexp"
	"strings"
)

func (e *edit) phoneRow(at place, row PhoneRow) {
	domain := strings.ToLower(row.Domain)
	tenant, named := e.tenants[row.Tenant]
	if !named {
		var exists bool
		if tenant, exists = e.base.Tenant(row.Tenant); !exists {
			tenant.Name = row.Tenant
		}
		tenant.Domain = cmp.Or(tenant.Domain, domain)
		e.tenant(at, tenant)
	}
	if domain != tenant.Domain && domain != "" {
		e.fail(at, "domain", "tenant %s has the domain %s, not %s; a tenant has one domain, which `stayline apply` can change", row.Tenant, tenant.Domain, domain)
	}
	phone, _ := e.base.Phone(row.Tenant, row.Extension)
	phone.Extension, phone.Name = row.Extension, cmp.Or(row.Name, phone.Name)
	phone.CallerID = cmp.Or(e.withPlus(at, "caller_id", tenant, row.CallerID), phone.CallerID)
	phone.EmergencyCallerID = cmp.Or(e.withPlus(at, "emergency_caller_id", tenant, row.EmergencyCallerID), phone.EmergencyCallerID)
	phone.AuthUser = cmp.Or(row.AuthUser, phone.AuthUser)
	phone.Realm = cmp.Or(row.Realm, phone.Realm)
	if row.HA1 != "" && row.Password == "" && domain != row.Domain {
		phone.Realm = cmp.Or(row.Realm, row.Domain) // Unlike a domain, the realm in a hash keeps its case.
	}
	phone.Password, phone.HA1, phone.HA1SHA256 = row.Password, row.HA1, ""
	e.phone(at, tenant, phone)
}

// checkLostZeros catches a sheet in which 0100 has become 100: it would add a phone rather than update one.
func (e *edit) checkLostZeros(rows []PhoneRow) {
	for i, row := range rows {
		if e.base.get(KindPhone, row.Tenant, row.Extension) != nil {
			continue
		}
		for _, zeros := range []string{"0", "00", "000"} {
			padded := Ref{KindPhone, row.Tenant, zeros + row.Extension}.key()
			if e.base.table.Get(padded) == nil {
				continue
			}
			if _, named := e.named[padded]; !named {
				e.fail(place{"phones", i}, "extension", "extension %s looks like the existing %s without its leading zeros, which spreadsheets drop; "+
					"format the column as text, or list both if they are two phones", row.Extension, zeros+row.Extension)
			}
		}
	}
}

// northAmerican is the one kind of number that has a single reading once a spreadsheet has dropped its plus.
var northAmerican = regexp.MustCompile(`^1[2-9]\d{9}$`)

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
	if row.Number = e.withPlus(at, "number", tenant, row.Number); len(e.problems) == problems {
		if old, _ := e.base.NumberRow(row.Number); old.Tenant == row.Tenant {
			row.Name, row.Hours = cmp.Or(row.Name, old.Name), cmp.Or(row.Hours, old.Hours)
		}
		e.number(at, row)
	}
}

// withPlus returns a public number as it was before a spreadsheet dropped its plus, or "" if that cannot be known.
func (e *edit) withPlus(at place, field string, tenant Tenant, number string) string {
	if number == "" || strings.HasPrefix(number, "+") || !dialled.fits(number) {
		return number
	}
	if cmp.Or(tenant.CountryCode, "1") != "1" || !northAmerican.MatchString(number) {
		e.fail(at, field, "%s %s has no plus, which spreadsheets drop; format the column as text, and write the plus and the country code", field, number)
		return ""
	}
	return "+" + number
}
