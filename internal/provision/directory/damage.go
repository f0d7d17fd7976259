package directory

import (
	"cmp"
	"regexp"
	"strings"
)

// A spreadsheet drops the plus and the leading zeros of any cell that it takes for a quantity. An import notices that
// where the value that is stored shows it, and where a public number has no plus.

const asText = "which spreadsheets drop; format the column as text"

// northAmerican is the one kind of number that has a single reading once a spreadsheet has dropped its plus.
var northAmerican = regexp.MustCompile(`^1[2-9]\d{9}$`)

// asQuantity returns what a spreadsheet would save for a value.
func asQuantity(value string) string {
	if digits := strings.TrimPrefix(value, "+"); digits != "" && strings.Trim(digits, "0123456789") == "" {
		return cmp.Or(strings.TrimLeft(digits, "0"), "0")
	}
	return value
}

// checkStart refuses a cell that is the stored value without its start.
func (e *edit) checkStart(at place, field, cell, stored string) {
	if cell != stored && cell == asQuantity(stored) {
		e.fail(at, field, "%s %s looks like the present %s without its plus or leading zeros, %s, or use `stayline apply` if the change is meant", field, cell, stored, asText)
	}
}

// checkPasswordStart is checkStart for a password, of which only the hash is stored.
func (e *edit) checkPasswordStart(at place, tenant Tenant, stored Phone, cell string) {
	const mostZeros = 8
	if stored.HA1 == "" || asQuantity("+"+cell) != cell {
		return
	}
	for zeros := range mostZeros + 1 {
		stored.Password = cmp.Or(strings.Repeat("0", zeros), "+") + cell
		if weak, _ := stored.hashes(tenant); weak == stored.HA1 {
			e.fail(at, "password", "the password looks like the present one without its plus or leading zeros, %s, or use `stayline apply` if the change is meant", asText)
		}
	}
}

// checkExtensionStarts catches a sheet in which 0100 has become 100: it would add a phone rather than update one.
func (e *edit) checkExtensionStarts(rows []PhoneRow) {
	atRisk, scanned := map[Ref]string{}, map[string]bool{}
	for i, row := range rows {
		if !scanned[row.Tenant] {
			scanned[row.Tenant] = true
			for _, start := range []string{"+", "0"} {
				for key := range e.base.table.Scan(Ref{KindPhone, row.Tenant, start}.key(), "") {
					if _, named := e.named[key]; !named {
						atRisk[Ref{KindPhone, row.Tenant, asQuantity(refOf(key).Name)}] = refOf(key).Name
					}
				}
			}
		}
		if stored := atRisk[Ref{KindPhone, row.Tenant, row.Extension}]; stored != "" && e.base.get(KindPhone, row.Tenant, row.Extension) == nil {
			e.fail(place{"phones", i}, "extension", "extension %s looks like the existing %s without its plus or leading zeros, %s, or list both if they are two phones", row.Extension, stored, asText)
		}
	}
}

// withPlus returns a public number as it was before a spreadsheet dropped its plus, or "" if that cannot be known.
func (e *edit) withPlus(at place, field string, tenant Tenant, number string) string {
	if number == "" || strings.HasPrefix(number, "+") || !dialled.fits(number) {
		return number
	}
	if cmp.Or(tenant.CountryCode, "1") != "1" || !northAmerican.MatchString(number) {
		e.fail(at, field, "%s %s has no plus, %s, and write the plus and the country code", field, number, asText)
		return ""
	}
	return "+" + number
}

// wholeDestination is withPlus for a destination. One that begins with a zero was saved as text, and one that is
// stored already, or is an extension, is as it was meant.
func (e *edit) wholeDestination(at place, tenant Tenant, cell, stored Destination) Destination {
	target, inside := cell.target(tenant.Name)
	if cell != stored && !inside && !strings.HasPrefix(string(cell), "0") && !e.base.leads(target) && e.writes[target.key()] == nil {
		cell = Destination(e.withPlus(at, "destination", tenant, string(cell)))
	}
	if cell != "" {
		e.checkStart(at, "destination", string(cell), string(stored))
	}
	return cell
}
