package source

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"stayline/internal/base/sheet"
	"stayline/internal/base/yamlfile"
	"stayline/internal/provision/directory"
)

// Into names the one tenant of a sheet, which then needs no column for it. Domain and CountryCode are for a new tenant.
type Into struct{ Tenant, Domain, CountryCode string }

// tenantAt returns the tenant of a row whose first cell may name one.
func (into Into) tenantAt(table *sheet.Table, row int) (string, error) {
	tenant := cmp.Or(table.Rows[row][0], into.Tenant)
	switch {
	case tenant == "":
		return "", table.At(row, "tenant is missing")
	case into.Tenant != "" && tenant != into.Tenant:
		return "", table.At(row, fmt.Sprintf("the row is for tenant %.80q, but the import is for %s", tenant, into.Tenant))
	}
	return tenant, nil
}

// Phones reads what `stayline import phones` takes: our own sheet, or another system's export. The name is for messages.
func Phones(name string, content []byte, into Into) (*Source, error) {
	into.CountryCode = strings.TrimPrefix(into.CountryCode, "+")
	layouts := []sheet.Layout{{Columns: []sheet.Column{
		{Name: "tenant", Required: into.Tenant == ""}, {Name: "domain", Required: into.Tenant == ""}, {Name: "extension", Required: true, Naming: true, Dialled: true},
		{Name: "password", Exact: true}, {Name: "auth_user"}, {Name: "realm"}, {Name: "ha1"}, {Name: "name"},
		{Name: "caller_id"}, {Name: "emergency_caller_id"},
	}}}
	for _, system := range systems {
		layouts = append(layouts, system.Layout)
	}
	table, err := sheet.Read(name, content, layouts...)
	if err != nil {
		return nil, err
	}
	if table.Layout > 0 {
		return systems[table.Layout-1].phones(table, into)
	}
	source := fromTable(table, table.Lines)
	source.Change.Phones = slices.Grow(source.Change.Phones, len(table.Rows))
	for i, row := range table.Rows {
		tenant, err := into.tenantAt(table, i)
		if err != nil {
			return nil, err
		}
		source.Change.Phones = append(source.Change.Phones, directory.PhoneRow{
			Tenant: tenant, Domain: cmp.Or(row[1], into.Domain), CountryCode: into.CountryCode,
			Extension: row[2], Password: row[3], AuthUser: row[4], Realm: row[5], HA1: row[6], Name: row[7],
			CallerID: unpunctuated(row[8]), EmergencyCallerID: unpunctuated(row[9]),
		})
	}
	return source, nil
}

// Numbers reads what `stayline import numbers` takes.
func Numbers(name string, content []byte, into Into) (*Source, error) {
	table, err := sheet.Read(name, content, sheet.Layout{Columns: []sheet.Column{
		{Name: "tenant", Required: into.Tenant == ""}, {Name: "number", Required: true, Naming: true}, {Name: "destination", Required: true, Dialled: true},
	}})
	if err != nil {
		return nil, err
	}
	source := fromTable(table, table.Lines)
	source.Change.Numbers = slices.Grow(source.Change.Numbers, len(table.Rows))
	for i, row := range table.Rows {
		tenant, err := into.tenantAt(table, i)
		if err != nil {
			return nil, err
		}
		source.Change.Numbers = append(source.Change.Numbers, directory.NumberRow{
			Tenant: tenant, Number: unpunctuated(row[1]), Destination: directory.Destination(unpunctuated(row[2])),
		})
	}
	return source, nil
}

var (
	punctuatedNumber = regexp.MustCompile(`^[+(]?(?:[\pZ().\p{Pd}]*\d){8,}$`)
	punctuation      = regexp.MustCompile(`[\pZ().\p{Pd}]`)
	// countryCode matches up to the end of one. No code begins with another.
	countryCode = regexp.MustCompile(`^\(?(?:\+|00|011)[\pZ(]*([17]|2[07]|3[0-469]|4[013-9]|5[1-8]|6[0-6]|8[1246]|9[0-58]|\d{3})`)
	setOffZero  = regexp.MustCompile(`^[\pZ().\p{Pd}]+0`)
)

// unpunctuated also drops the 0 that is dialled only within a country, as in +44 (0)20 and +44 020.
func unpunctuated(number string) string {
	if !punctuatedNumber.MatchString(number) {
		return number
	}
	switch country := countryCode.FindStringSubmatch(number); {
	case strings.HasPrefix(number, "(0)"), country != nil && directory.ZeroInNumber(country[1]):
	case country != nil && len(country[1]) > 1 && number[0] == '+' && !strings.Contains(number, "(0)"):
		number = country[0] + setOffZero.ReplaceAllString(number[len(country[0]):], "")
	default:
		number = strings.ReplaceAll(number, "(0)", "")
	}
	return punctuation.ReplaceAllString(number, "")
}

// fromTable takes the line of each row that the change will have.
func fromTable(table *sheet.Table, lines []int) *Source {
	path := table.Path
	return &Source{Ignored: table.Ignored, at: func(place, message string) error {
		mistake := &yamlfile.Error{File: path, Message: message}
		steps := append(strings.Split(place, "."), "")
		if row, err := strconv.Atoi(steps[1]); err == nil && row < len(lines) {
			mistake.Line = lines[row]
		}
		return mistake
	}}
}
