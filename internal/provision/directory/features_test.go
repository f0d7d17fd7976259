package directory

import (
	"encoding/base64"
	"reflect"
	"strings"
	"testing"

	"stayline/internal/base/level"
	"stayline/internal/base/nettest"
)

func inAcme(t Tenant) Change {
	t.Name = "acme"
	return Change{File: File{Tenants: []Tenant{t}, Audio: map[string]string{"hello": "AAAAAA==", "bye": "AQE="}}}
}

func menuOffice(t *testing.T) *Snapshot {
	s, _, err := Open(nil).With(inAcme(Tenant{
		Domain: "acme.test", MaxCalls: new(7),
		Phones: []Phone{{Extension: "100", Password: "hush", Voicemail: &Voicemail{PIN: "4711"}}, {Extension: "101", Password: "hush"}},
		Groups: []Group{{Extension: "200", Members: []Destination{"100"}, Voicemail: &Voicemail{PIN: "0815"}}},
		Menus: []Menu{
			{Extension: "500", Greeting: "hello", Keys: map[string]Destination{"1": "501", "#": "500"}, NoInput: "101"},
			{Extension: "501", Greeting: "bye", Keys: map[string]Destination{"*": "500", "2": "voicemail:100"}, NoInput: "500"},
		},
		Parking: &Parking{Extension: "700", Slots: []string{"701", "702"}},
	}))
	nettest.Must(t, err)
	return s
}

func TestBadMenusMailboxesAndSlotsAreRefusedWithPlaceAndCause(t *testing.T) {
	menu := func(m Menu) Change { m.Extension = "500"; return inAcme(Tenant{Menus: []Menu{m}}) }
	phone := func(p Phone) Change { p.Password = "hush"; return inAcme(Tenant{Phones: []Phone{p}}) }

	tooMuch := inAcme(Tenant{})
	for _, name := range []string{"510", "511", "512"} {
		tooMuch.File.Audio[name] = base64.StdEncoding.EncodeToString(make([]byte, 2*MaxMusicSamples))
		tooMuch.File.Tenants[0].Menus = append(tooMuch.File.Tenants[0].Menus, Menu{Extension: name, Greeting: name})
	}
	for want, change := range map[string]Change{
		"menus.0.no_input: a caller who presses nothing would go round the loop 500, 501, 500": menu(Menu{Greeting: "hello", NoInput: "501"}),
		"menus.0.hours.closed: a caller who presses nothing would go round the loop 500, 500": menu(Menu{
			Greeting: "hello", Hours: &Hours{TimeZone: "UTC", Open: []string{"mon 09:00-17:00"}, Closed: "500"},
		}),
		"menu 500 of acme: a caller who presses nothing would go round the loop 500, 101, 501, 500": phone(Phone{Extension: "101", Forward: &Forward{Always: "501"}}),

		"menus.0.greeting: greeting is missing":                      menu(Menu{}),
		`menus.0.greeting: no sound is called "hi"`:                  menu(Menu{Greeting: "hi"}),
		`menus.0.keys.12: keys "12" must be one of`:                  menu(Menu{Greeting: "hello", Keys: map[string]Destination{"12": "100"}}),
		"menus.0.keys.1: there is no phone 999":                      menu(Menu{Greeting: "hello", Keys: map[string]Destination{"1": "999"}}),
		"menus.0.no_input: there is no mailbox 101":                  menu(Menu{Greeting: "hello", NoInput: "voicemail:101"}),
		`prompts.godbye: no prompt is called "godbye"`:               inAcme(Tenant{Prompts: map[string]string{"godbye": "hello"}}),
		"menus.0.retries: retries must be between":                   menu(Menu{Greeting: "hello", Retries: new(-1)}),
		"phones.0.extension: extension 500 is taken by menu":         phone(Phone{Extension: "500"}),
		"slot 702 is also the extension of phone 702":                phone(Phone{Extension: "702"}),
		"menu 501 of acme still needs mailbox 100":                   phone(Phone{Extension: "100"}),
		"phones.0.voicemail.pin: pin must be 4 to 12":                phone(Phone{Extension: "101", Voicemail: &Voicemail{PIN: "12"}}),
		"phones.0.voicemail.email: email":                            phone(Phone{Extension: "101", Voicemail: &Voicemail{Email: "a@b.test\r\nBcc: c@d.test"}}),
		"parking.slots.1: slot 200 is also the extension of group":   inAcme(Tenant{Parking: &Parking{Extension: "700", Slots: []string{"701", "200"}}}),
		"groups.0.members.0: a mailbox would answer":                 inAcme(Tenant{Groups: []Group{{Extension: "201", Members: []Destination{"voicemail:100"}}}}),
		"menu 500 of acme still needs phone 501":                     {Delete: []Ref{{KindMenu, "acme", "501"}}},
		"tenant acme: its sounds would last 30m0s together, and may": tooMuch,
	} {
		if _, _, err := menuOffice(t).With(change); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("wanted %q, got %v", want, err)
		}
	}
}

func TestAPINIsNeverShownAndStaysIfOmitted(t *testing.T) {
	s := menuOffice(t)
	phone, _ := s.Get(Ref{KindPhone, "acme", "100"})
	group, _ := s.Get(Ref{KindGroup, "acme", "200"})
	if shown := string(asJSON([]any{phone, group, s.Export(false)})); strings.Contains(shown, "pin") {
		t.Errorf("a PIN is shown in %s", shown)
	}
	if _, diff, err := s.With(Change{File: s.Export(false), Prune: true}); err != nil || len(diff.Items) > 0 {
		t.Errorf("applying an export does %+v: %v", diff, err)
	}
	if filled, _, err := Open(nil).With(Change{File: s.Export(true)}); err != nil || !reflect.DeepEqual(filled.Export(true), s.Export(true)) {
		t.Errorf("a complete export does not fill an empty cluster: %v", err)
	}
	cleared, _, err := s.With(Change{File: s.Export(false), Cleared: []string{"voicemail.pin"}})
	nettest.Must(t, err)
	if box, exists := cleared.Mailbox("acme", "200"); !exists || box.PIN != "" {
		t.Errorf("with its PIN cleared, the mailbox is %+v", box)
	}
}

func TestFeaturesAndTheirSoundsComeAndGo(t *testing.T) {
	s, _, err := menuOffice(t).With(inAcme(Tenant{
		Menus: []Menu{{Extension: "501", Greeting: "hello"}}, Parking: &Parking{Extension: "702", Slots: []string{"700"}},
	}))
	nettest.Must(t, err)
	tenant, _ := s.Tenant("acme")
	if parking, _ := s.Parking("acme"); parking.Extension != "702" || tenant.Lines() != 7 || s.SoundLength("bye") != 0 || s.SoundLength("hello") == 0 {
		t.Errorf("it has %+v", s.Export(true))
	}
	s, _, err = s.With(Change{Delete: []Ref{{Kind: KindTenant, Name: "acme"}}})
	nettest.Must(t, err)
	for key := range s.table.Scan("", "") {
		if Kind(key[0]) != kindDeleted {
			t.Errorf("%q outlives its tenant", key)
		}
	}
}

func TestATenantNamesOnlyItsOwnSounds(t *testing.T) {
	s := menuOffice(t)
	menus := []Menu{{Extension: "500", Greeting: "hello", NoInput: "voicemail:100"}}
	nettest.Must(t, s.SelfService(Tenant{Name: "acme", Menus: menus}, nil))
	if err := s.SelfService(Tenant{Name: "beta", Menus: menus}, nil); err == nil {
		t.Error("beta may play acme's greeting")
	}
	menus[0].NoInput = "sip:anybody@elsewhere.test"
	if err := s.SelfService(Tenant{Name: "acme", Menus: menus}, nil); err == nil {
		t.Error("a tenant's menu may avoid the operator's routes")
	}
}

func TestMenusAndMailboxesWaitForLevelTwo(t *testing.T) {
	for _, tenant := range []Tenant{{Menus: []Menu{{}}}, {Parking: &Parking{}}, {Phones: []Phone{{Voicemail: &Voicemail{}}}}, {Night: true}} {
		if inAcme(tenant).Fits(level.One) == nil || inAcme(tenant).Fits(level.Two) != nil {
			t.Errorf("%s fits the wrong level", asJSON(tenant))
		}
	}
}
