package directory

import (
	"fmt"
	"reflect"
	"strings"
	"testing"

	"stayline/internal/base/level"
)

// twoCountries has the tenants us, uk and own, of which the last two are British.
func twoCountries(t *testing.T, changes ...Change) *Snapshot {
	t.Helper()
	base := File{Trunks: []Trunk{{Name: "a", Host: "192.0.2.1"}, {Name: "b", Host: "192.0.2.2"}, {Name: "c", Host: "192.0.2.3"}}}
	for name, code := range map[string]string{"us": "", "uk": "44", "own": "44"} {
		base.Tenants = append(base.Tenants, Tenant{Name: name, Domain: name + ".test", CountryCode: code, CallerID: "+12025550100", Phones: []Phone{{Extension: "100", Password: "p"}}})
	}
	s := Open(nil)
	for _, change := range append([]Change{{File: base}}, changes...) {
		var err error
		if s, _, err = s.With(change); err != nil {
			t.Fatal(err)
		}
	}
	return s
}

func listing(numbers ...Emergency) Change {
	for i := range numbers {
		if numbers[i].Trunks == nil {
			numbers[i].Trunks = []string{"a"}
		}
	}
	return Change{File: File{Emergency: numbers}}
}

func giving(tenant Tenant) Change { return Change{File: File{Tenants: []Tenant{tenant}}} }

func TestATenantsEmergencyNumberWinsOverItsCountrysAndThatOverAll(t *testing.T) {
	s := twoCountries(t, listing(Emergency{Number: "112"}, Emergency{Number: "112", CountryCode: "44", Trunks: []string{"b"}},
		Emergency{Number: "112", Tenant: "own", Trunks: []string{"c"}}, Emergency{Number: "999", CountryCode: "44"}))
	for asked, want := range map[[2]string]string{
		{"us", "112"}: "a", {"uk", "112"}: "b", {"own", "112"}: "c", {"gone", "112"}: "a", {"own", "999"}: "a", {"us", "999"}: "", {"us", "999@44"}: "",
	} {
		if number, _ := s.Emergency(asked[0], asked[1]); strings.Join(number.Trunks, "") != want {
			t.Errorf("%v: %+v", asked, number)
		}
	}
	if again, _, err := Open(nil).With(Change{File: s.Export(true)}); err != nil || !reflect.DeepEqual(again.Export(true), s.Export(true)) || len(s.Export(true).Emergency) != 4 {
		t.Errorf("the export: %v", err)
	}
	if next, _, err := s.With(Change{Delete: []Ref{{Kind: KindTenant, Name: "own"}}}); err != nil || len(next.Export(true).Emergency) != 3 {
		t.Errorf("without the tenant: %v", err)
	}
}

func TestACaptureIsRefusedInEitherOrder(t *testing.T) {
	members := []Destination{"100"}
	extensions := map[string]Change{
		"phone":   giving(Tenant{Name: "uk", Phones: []Phone{{Extension: "112", Password: "p"}}}),
		"row":     {Phones: []PhoneRow{{Tenant: "uk", Domain: "uk.test", Extension: "112", Password: "p"}}},
		"group":   giving(Tenant{Name: "uk", Groups: []Group{{Extension: "112", Members: members}}}),
		"queue":   giving(Tenant{Name: "uk", Queues: []Queue{{Extension: "112", Agents: members}}}),
		"room":    giving(Tenant{Name: "uk", Rooms: []Room{{Extension: "112"}}}),
		"parking": giving(Tenant{Name: "uk", Parking: &Parking{Extension: "112", Slots: []string{"701"}}}),
		"slot":    giving(Tenant{Name: "uk", Parking: &Parking{Extension: "700", Slots: []string{"112"}}}),
	}
	for _, c := range []struct {
		tenant, country string
		captures        bool
	}{{"", "", true}, {"uk", "", true}, {"", "44", true}, {"own", "", false}, {"", "1", false}} {
		number := listing(Emergency{Number: "112", Tenant: c.tenant, CountryCode: c.country})
		for kind, extension := range extensions {
			both := extension
			both.File.Emergency = number.File.Emergency
			for order, changes := range [][2]Change{{number, extension}, {extension, number}, {{}, both}} {
				_, _, err := twoCountries(t, changes[0]).With(changes[1])
				if (err != nil) != c.captures || err != nil && !strings.Contains(err.Error(), " of uk would call the emergency service") {
					t.Errorf("%+v, a %s, order %d: %v", c, kind, order, err)
				}
			}
		}
	}
}

func TestBadChangesOfEmergencyNumbersAreRefused(t *testing.T) {
	s := twoCountries(t, listing(Emergency{Number: "112", CountryCode: "44"}, Emergency{Number: "999", Tenant: "own", Trunks: []string{"c"}}),
		giving(Tenant{Name: "us", Phones: []Phone{{Extension: "112", Password: "p"}}}),
		giving(Tenant{Name: "uk", Groups: []Group{{Extension: "555", Members: []Destination{"112"}}}}))
	for want, change := range map[string]Change{
		"file.tenants.0.country_code: whoever dials 112 for phone 112 of us": giving(Tenant{Name: "us", CountryCode: "44"}),
		"group 555 of uk still needs phone 112":                              giving(Tenant{Name: "uk", CountryCode: "49"}),
		"still needs phone 112 of uk":                                        {Delete: []Ref{Emergency{Number: "112", CountryCode: "44"}.Ref()}},
		"there is no phone 999 of uk":                                        giving(Tenant{Name: "uk", Groups: []Group{{Extension: "556", Members: []Destination{"999"}}}}),
		"emergency 999 of own still needs trunk c":                           {Delete: []Ref{{Kind: KindTrunk, Name: "c"}}},
		"file.emergency.0.tenant: there is no tenant x":                      listing(Emergency{Number: "911", Tenant: "x"}),
		"only one of tenant and country_code":                                listing(Emergency{Number: "911", Tenant: "us", CountryCode: "1"}),
		"must be up to five digits":                                          listing(Emergency{Number: "911", CountryCode: "UK"}),
	} {
		if _, _, err := s.With(change); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("want %q, got %v", want, err)
		}
	}
	for _, number := range []Emergency{{Number: "911", Tenant: "us"}, {Number: "911", CountryCode: "1"}} {
		if listing(number).Fits(level.Three) == nil || listing(number).Fits(level.Four) != nil {
			t.Errorf("%+v does not begin at level 4", number)
		}
	}
	if warnings := fmt.Sprint(s.EmergencyWarnings()); !strings.Contains(warnings, "no emergency number is listed for this tenant, its country or all tenants: tenant us]") {
		t.Error(warnings)
	}
}

func TestAStoredClashLoadsIsNamedAndBlocksNoChange(t *testing.T) {
	backup := listing(Emergency{Number: "112"}, Emergency{Number: "911"})
	backup.Restored = true
	for _, name := range []string{"us", "uk"} {
		backup.File.Tenants = append(backup.File.Tenants, Tenant{Name: name, Phones: []Phone{{Extension: "112", Password: "p"}}})
	}
	s := twoCountries(t, backup)
	if warnings := fmt.Sprint(s.EmergencyWarnings()); !strings.Contains(warnings, "needs another extension: phone 112 of uk") || !strings.Contains(warnings, "or a country_code: phone 112 of us") {
		t.Error(warnings)
	}
	for name, change := range map[string]Change{
		"the export":    {File: s.Export(false), Prune: true},
		"a new name":    giving(Tenant{Name: "uk", Phones: []Phone{{Extension: "112", Name: "Ann"}}}),
		"another trunk": listing(Emergency{Number: "112", Trunks: []string{"b"}}),
		"its country's": listing(Emergency{Number: "112", CountryCode: "44"}),
	} {
		if _, _, err := s.With(change); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
	if _, _, err := s.With(listing(Emergency{Number: "112", Tenant: "us"})); err == nil {
		t.Error("the extension that rang was captured")
	}
}

func TestAnotherCountrysNumberForAllMayHaveAnExtensionsDigits(t *testing.T) {
	s := twoCountries(t, giving(Tenant{Name: "us", Phones: []Phone{{Extension: "112", Password: "p"}}}), listing(Emergency{Number: "112"}, Emergency{Number: "911"}))
	if _, _, err := Open(nil).With(Change{File: s.Export(true)}); err != nil {
		t.Errorf("the export: %v", err)
	}
	if _, _, err := s.With(Change{Delete: []Ref{Emergency{Number: "911"}.Ref()}}); err == nil {
		t.Error("the extension that rang was captured")
	}
}
