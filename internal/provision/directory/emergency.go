package directory

import (
	"cmp"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/nyaruka/phonenumbers"

	"stayline/internal/base/codec"
)

const (
	northAmerica      = "1"
	americanEmergency = "911"
	// countryMark stands between the number and the country code in the name of a country's emergency number.
	countryMark = "@"
)

// Emergency is a number that matches, as dialled, before any other rule. It is for one tenant, for the tenants that have
// one country code, or for all.
type Emergency struct {
	Number      string   `yaml:"number" json:"number"`
	Tenant      string   `yaml:"tenant,omitempty" json:"tenant,omitempty" level:"4"`
	CountryCode string   `yaml:"country_code,omitempty" json:"country_code,omitempty" level:"4"`
	Trunks      []string `yaml:"trunks" json:"trunks"`
}

// Ref names a country's number as in "112@44".
func (n Emergency) Ref() Ref {
	if n.CountryCode != "" {
		return Ref{KindEmergency, n.Tenant, n.Number + countryMark + n.CountryCode}
	}
	return Ref{KindEmergency, n.Tenant, n.Number}
}

// EmergencyOf is the inverse of Emergency.Ref.
func EmergencyOf(ref Ref) Emergency {
	number, country, _ := strings.Cut(ref.Name, countryMark)
	return Emergency{Number: number, Tenant: ref.Tenant, CountryCode: country}
}

// Emergency implements Directory.
func (s *Snapshot) Emergency(tenant, dialled string) (Emergency, bool) {
	if strings.Contains(dialled, countryMark) {
		return Emergency{}, false
	}
	for _, whose := range [...]Emergency{{Tenant: tenant}, {CountryCode: s.countryCode(tenant)}, {}} {
		whose.Number = dialled
		if found, listed := decode[Emergency](s.table.Get(whose.Ref().key())); listed {
			return found, true
		}
	}
	return Emergency{}, false
}

// Outranks reports whether the number wins over a tenant's extension with the same digits.
// It does unless it is for all tenants, and means an emergency only in other countries than this tenant's.
func (n Emergency) Outranks(dir Directory, tenant string) bool {
	t, _ := dir.Tenant(tenant)
	_, american := dir.Emergency(tenant, americanEmergency) // Without that, a tenant with no country code may be anywhere.
	if n.Tenant != "" || n.CountryCode != "" || t.CountryCode == "" && !american || n.isUsedIn(cmp.Or(t.CountryCode, northAmerica)) {
		return true
	}
	for region := range phonenumbers.GetSupportedRegions() {
		if phonenumbers.IsEmergencyNumber(n.Number, region) {
			return false
		}
	}
	return true
}

func (n Emergency) isUsedIn(country string) bool {
	if country == northAmerica { // The library has 112 too, which only mobile networks take there.
		return slices.Contains([]string{americanEmergency, "933", "988"}, n.Number) // The others are for tests and for crises.
	}
	code, _ := strconv.Atoi(country) // It has been checked.
	regions := phonenumbers.GetRegionCodesForCountryCode(code)
	return len(regions) == 0 || slices.ContainsFunc(regions, func(region string) bool { return phonenumbers.IsEmergencyNumber(n.Number, region) })
}

// emergencyNumbers yields those that a tenant can dial.
func (s *Snapshot) emergencyNumbers(tenant string) iter.Seq[Emergency] {
	return func(yield func(Emergency) bool) {
		for _, owner := range [...]string{tenant, ""} {
			for key := range s.table.Scan(Ref{KindEmergency, owner, ""}.key(), "") {
				ref := refOf(key)
				if number, _ := s.Emergency(tenant, EmergencyOf(ref).Number); number.Ref() == ref && !yield(number) {
					return
				}
			}
		}
	}
}

// rival returns what has the digits of an emergency number as its extension or slot.
func (s *Snapshot) rival(tenant string, number Emergency) (Ref, bool) {
	if parking, _ := s.Parking(tenant); slices.Contains(parking.Slots, number.Number) {
		return Ref{KindParking, tenant, parking.Extension}, true
	}
	return s.Named(tenant, number.Number)
}

func (e *edit) emergency(at place, number Emergency) {
	e.match(at, "number", number.Number, dialled)
	e.optional(at, "country_code", number.CountryCode, digits)
	if number.Tenant != "" {
		e.needs(at, "tenant", Ref{Kind: KindTenant, Name: number.Tenant})
		if number.CountryCode != "" {
			e.fail(at, "country_code", "an emergency number is for a tenant or for a country; give only one of tenant and country_code")
		}
	}
	e.needsTrunks(at, KindEmergency, number.Trunks)
	e.put(at, number.Ref(), codec.Encode(number))
}

// checkCaptures refuses to give an extension and an emergency number of one tenant the same digits, whichever comes last, if the number would win.
// What is stored already stands in the way of no change.
func (e *edit) checkCaptures(next *Snapshot, change Change) {
	touched := map[string]bool{}
	for key, value := range e.writes {
		switch ref := refOf(key); {
		case value == nil && ref.Kind != KindEmergency: // Without 911, another number may win.
		case ref.Kind == KindTenant:
			touched[ref.Name] = true
		case ref.Kind == KindEmergency || slices.Contains(extensionKinds, ref.Kind):
			touched[ref.Tenant] = true
		}
	}
	if touched[""] {
		clear(touched)
		for tenant := range next.Refs(KindTenant, "", "") {
			touched[tenant.Name] = true
		}
	}
	for _, tenant := range slices.Sorted(maps.Keys(touched)) {
		for number := range next.emergencyNumbers(tenant) {
			if rival, clashes := next.rival(tenant, number); clashes && number.Outranks(next, tenant) && !e.hopeless() && !e.hadClash(tenant, number) {
				e.failCapture(change, number, rival)
			}
		}
	}
}

// hadClash reports whether the number had won over the extension before the change.
func (e *edit) hadClash(tenant string, number Emergency) bool {
	old, listed := e.base.Emergency(tenant, number.Number)
	_, existed := e.base.rival(tenant, number)
	return listed && existed && old.Outranks(e.base, tenant)
}

// failCapture blames the extension if it is new, and otherwise the number or the tenant's country.
func (e *edit) failCapture(change Change, number Emergency, rival Ref) {
	blamed, field, advice := number.Ref(), "number", "give it another extension first, or give the emergency number a tenant or a country_code that leaves it out"
	if _, existed := e.base.rival(rival.Tenant, number); !existed {
		blamed, field, advice = rival, "extension", "choose another extension"
	} else if e.base.holds(blamed) {
		blamed, field, advice = Ref{Kind: KindTenant, Name: rival.Tenant}, "country_code", "give it another extension first"
	}
	at := place{"file", alone}
	change.File.each(func(t item) {
		if t.ref == blamed {
			at = t.at
		}
	})
	if i := slices.IndexFunc(change.Phones, func(row PhoneRow) bool { return row.Tenant == rival.Tenant && row.Extension == number.Number }); i >= 0 {
		at, field = place{phonesField, i}, "extension"
	}
	e.fail(at, field, "whoever dials %s for %s would call the emergency service instead; %s", number.Number, rival, advice)
}

// numberWarnings names the tenants that have no emergency number, and the extensions that were stored with the digits of one.
func (s *Snapshot) numberWarnings(concerns func(tenant string) bool) (warnings Remarks) {
	for tenant := range s.Refs(KindTenant, "", "") {
		if !concerns(tenant.Name) {
			continue
		}
		numbers := slices.Collect(s.emergencyNumbers(tenant.Name))
		if len(numbers) == 0 {
			warnings.Add("no emergency number is listed for this tenant, its country or all tenants", tenant.String())
		}
		for _, number := range numbers {
			if rival, clashes := s.rival(tenant.Name, number); clashes && number.Outranks(s, tenant.Name) {
				warnings.Add(fmt.Sprintf("whoever dials %s calls the emergency service, so this needs another extension", number.Number), rival.String())
			} else if clashes {
				warnings.Add(fmt.Sprintf("whoever dials %s reaches this extension, so that emergency number needs a tenant or a country_code", number.Number), rival.String())
			}
		}
	}
	return warnings
}
