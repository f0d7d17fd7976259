package directory

import (
	"reflect"
	"strings"
	"testing"
	"time"
)

func officeFile() File {
	hours := &Hours{TimeZone: "Europe/Paris", Open: []string{"mon-fri 09:00-18:00"}, Holidays: []string{"07-14"}, Closed: "101"}
	return File{
		Tenants: []Tenant{{
			Name: "acme", Domain: "acme.test", CallerID: "+12025550100", EmergencyNotify: []string{"100"}, EmergencyWebhook: "https://acme.test/911",
			Phones: []Phone{
				{Extension: "100", Password: "secret"}, {Extension: "101", Password: "secret"},
				{Extension: "102", Password: "secret", Forward: &Forward{Busy: "trunk:pbx/voicemail"}},
			},
			Numbers: []Number{{Number: "+12025550100", Destination: "102", Name: "Sales", Hours: hours}},
		}, {Name: "beta", Domain: "beta.test"}},
		Trunks:    []Trunk{{Name: "carrier", Host: "carrier.test"}, {Name: "pbx", Host: "pbx.test", Serves: []string{"acme"}}},
		Emergency: []Emergency{{Number: "911", Trunks: []string{"carrier"}}},
	}
}

func TestMistakesInAnOfficeAreNamed(t *testing.T) {
	for want, spoil := range map[string]func(*File){
		"numbers.0.hours.time_zone: ":  func(f *File) { f.Tenants[0].Numbers[0].Hours.TimeZone = "Paris" },
		"numbers.0.hours.open.0: ":     func(f *File) { f.Tenants[0].Numbers[0].Hours.Open[0] = "9-5" },
		"numbers.0.hours.holidays.0: ": func(f *File) { f.Tenants[0].Numbers[0].Hours.Holidays[0] = "14-07" },
		"numbers.0.hours.closed: ":     func(f *File) { f.Tenants[0].Numbers[0].Hours.Closed = "999" },
		"emergency_notify.0: ":         func(f *File) { f.Tenants[0].EmergencyNotify[0] = "999" },
		"emergency_webhook: ":          func(f *File) { f.Tenants[0].EmergencyWebhook = "http://acme.test/911" },
		"location: ":                   func(f *File) { f.Tenants[0].Location = "12 Main St" },
		"area_code: ":                  func(f *File) { f.Tenants[0].AreaCode = "20" },
		"needs transport: tls":         func(f *File) { f.Trunks[0].RequireEncryption = true },
		"there is no tenant gamma":     func(f *File) { f.Trunks[1].Serves = []string{"acme", "gamma"} },
		"does not serve tenant acme":   func(f *File) { f.Trunks[1].Serves[0] = "beta" },
		"carries no outside calls":     func(f *File) { f.Emergency[0].Trunks[0] = "pbx" },
	} {
		file := officeFile()
		spoil(&file)
		if _, err := Build(file); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("want %q, got %v", want, err)
		}
	}
}

func TestWhatAnOfficeNeedsCannotBeTakenAway(t *testing.T) {
	s, _ := with(t, Open(nil), Change{File: officeFile()})
	for want, change := range map[string]Change{
		"tenant acme still needs phone 100":          {Delete: []Ref{{KindPhone, "acme", "100"}}},
		"number +12025550100 still needs phone 101":  {Delete: []Ref{{KindPhone, "acme", "101"}}},
		"trunk pbx still serves tenant acme":         {Delete: []Ref{{Kind: KindTenant, Name: "acme"}}},
		"phone 102 of acme: trunk pbx is a feature":  {File: File{Trunks: []Trunk{{Name: "pbx", Host: "pbx.test", Serves: []string{"beta"}}}}},
		"emergency 911: trunk carrier is a feature ": {File: File{Trunks: []Trunk{{Name: "carrier", Host: "c.test", Serves: []string{"beta"}}}}},
	} {
		if _, _, err := s.With(change); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("want %q, got %v", want, err)
		}
	}
	next, _ := with(t, s, Change{Numbers: []NumberRow{{Tenant: "acme", Number: "+12025550100", Destination: "100"}}})
	if got := next.Export(false).Tenants[0].Numbers[0]; got.Name != "Sales" || !reflect.DeepEqual(got.Hours, officeFile().Tenants[0].Numbers[0].Hours) {
		t.Errorf("an import left %+v", got)
	}
	selfMade := officeFile().Tenants[0]
	if selfMade.Numbers[0].Hours.Closed = "trunk:carrier/+4930123456"; s.SelfService(selfMade, nil) == nil {
		t.Error("a tenant may name a trunk for its closed hours")
	}
}

func TestMissingEmergencyCallerIDIsWarnedOf(t *testing.T) {
	s, diff := with(t, Open(nil), Change{File: officeFile()})
	if len(diff.Warnings) > 0 {
		t.Error(diff.Warnings)
	}
	s, diff = with(t, s, Change{Phones: []PhoneRow{{Tenant: "beta", Extension: "102", Password: "secret"}}})
	if len(diff.Warnings) != 1 || !strings.Contains(diff.Warnings[0], "phone 102 of beta would show only its extension") || !reflect.DeepEqual(diff.Warnings, s.EmergencyWarnings()) {
		t.Error(diff.Warnings)
	}
	if _, diff = with(t, s, Change{Phones: []PhoneRow{{Tenant: "acme", Extension: "103", Password: "secret"}}}); len(diff.Warnings) > 0 {
		t.Error("another tenant is told:", diff.Warnings)
	}
}

func TestAMachinesOwnTimeZoneIsRefusedButRestored(t *testing.T) {
	for _, zone := range []string{"localtime", "./localtime", "posixrules", "right/UTC"} {
		change := tenantChange(Tenant{Name: "a", Domain: "a.example", Groups: []Group{
			{Extension: "200", Members: []Destination{"+12025550100"}, Hours: &Hours{TimeZone: zone, Open: []string{"Mon-Fri 09:00-17:00"}, Closed: "+12025550101"}},
		}})
		if _, _, err := Open(nil).With(change); err == nil || !strings.Contains(err.Error(), "time zone") {
			t.Errorf("%s: %v", zone, err)
		}
		change.Restored = true
		_, known := time.LoadLocation(zone)
		if _, _, err := Open(nil).With(change); (err == nil) != (known == nil) {
			t.Errorf("%s in a backup: %v", zone, err)
		}
	}
}

func TestATenantCannotLoseANumberThatItShows(t *testing.T) {
	const main, direct = "+12025550100", "+12025550101"
	for user, show := range map[string]func(*Tenant){
		"tenant acme":       func(acme *Tenant) { acme.CallerID = direct },
		"phone 100 of acme": func(acme *Tenant) { acme.Phones[0].CallerID = direct },
		"phone 101 of acme": func(acme *Tenant) { acme.Phones[1].EmergencyCallerID = direct },
	} {
		without := officeFile()
		show(&without.Tenants[0])
		file := officeFile()
		show(&file.Tenants[0])
		file.Tenants[0].Numbers = append(file.Tenants[0].Numbers, Number{Number: direct, Destination: "100"})
		s, _ := with(t, Open(nil), Change{File: file})
		move := Change{Numbers: []NumberRow{{Tenant: "beta", Number: direct, Destination: "+13035550100"}}, MoveNumbers: true}
		for way, change := range map[string]Change{
			"move": move, "deletion": {Delete: []Ref{{Kind: KindNumber, Name: direct}}}, "pruning": {File: without, Prune: true},
		} {
			if _, _, err := s.With(change); err == nil || !strings.Contains(err.Error(), user+" still shows "+direct) {
				t.Errorf("%s, %s: %v", user, way, err)
			}
		}
		with(t, s, Change{Numbers: []NumberRow{{Tenant: "acme", Number: main, Destination: "101"}, {Tenant: "acme", Number: direct, Destination: "101"}}})
		move.File = officeFile()
		with(t, s, move)
	}
}

func TestATenantMayRearrangeAGroupThatHasTheOperatorsMember(t *testing.T) {
	file := officeFile()
	file.Tenants[0].Groups = []Group{{Extension: "200", Members: []Destination{"100", "101", "trunk:pbx/voicemail"}}}
	s, _ := with(t, Open(nil), Change{File: file})
	edit := func(group Group) error { return s.SelfService(Tenant{Name: "acme", Groups: []Group{group}}, nil) }
	if err := edit(Group{Extension: "200", Members: []Destination{"101", "trunk:pbx/voicemail"}}); err != nil {
		t.Error(err)
	}
	for _, group := range []Group{
		{Extension: "200", Members: []Destination{"100", "101", "trunk:pbx/other"}},
		{Extension: "200", Members: []Destination{"100"}, NoAnswer: "trunk:pbx/voicemail"},
		{Extension: "200", Members: []Destination{"trunk:pbx/voicemail", "trunk:pbx/voicemail"}},
		{Extension: "201", Members: []Destination{"trunk:pbx/voicemail"}},
	} {
		if edit(group) == nil {
			t.Errorf("a tenant may set %+v", group)
		}
	}
}
