package directory

import (
	"encoding/base64"
	"errors"
	"maps"
	"net/netip"
	"reflect"
	"slices"
	"strings"
	"testing"
)

func sample() File {
	return File{
		Tenants: []Tenant{
			{
				Name: "acme", Domain: "Acme.Example", CallerID: "+12025550100", Music: "tune",
				Phones: []Phone{
					{Extension: "100", Password: "one"},
					{Extension: "0101", AuthUser: "Mufasa", Realm: "http-auth@example.org", Password: "Circle of Life", Forward: &Forward{Busy: "100"}},
				},
				Groups:  []Group{{Extension: "200", Members: []Destination{"100", "trunk:main/5550100"}}},
				Numbers: []Number{{Number: "+12025550100", Destination: "200"}},
			},
			{Name: "beta", Domain: "beta.example", Phones: []Phone{{Extension: "100", Password: "two"}}},
		},
		Trunks:    []Trunk{{Name: "main", Host: "192.0.2.1", Username: "u", Password: "carrier", Register: true}, {Name: "spare", Host: "192.0.2.2:5080"}},
		Routes:    []Route{{Prefix: "+", Trunks: []string{"main"}}, {Prefix: "+44", Trunks: []string{"spare"}}, {Prefix: "+4", Tenant: "beta", Trunks: []string{"main"}}},
		Emergency: []Emergency{{Number: "911", Trunks: []string{"main"}}},
		Audio:     map[string]string{"tune": base64.StdEncoding.EncodeToString(slices.Repeat([]byte{1, 0, 255, 255}, 20000))},
	}
}

func with(t *testing.T, base *Snapshot, change Change) (*Snapshot, Diff) {
	t.Helper()
	next, diff, err := base.With(change)
	if err != nil {
		t.Fatal(err)
	}
	return next, diff
}

func built(t *testing.T) *Snapshot {
	t.Helper()
	s, _ := with(t, Open(nil), Change{File: sample()})
	return s
}

func tenantChange(tenant Tenant) Change { return Change{File: File{Tenants: []Tenant{tenant}}} }

func TestLookups(t *testing.T) {
	s := built(t)
	if tenant, _ := s.TenantByDomain("ACME.example"); tenant.Name != "acme" || tenant.Phones != nil {
		t.Errorf("tenant: %+v", tenant)
	}
	phone, _ := s.Phone("acme", "0101")
	if phone.Password != "" || phone.HA1 != "3d78807defe7de2157e2b0b6573a855f" || !strings.HasPrefix(phone.HA1SHA256, "7987c64c30e25f1b") {
		t.Errorf("the hashes are not those of RFC 7616 §3.9.1: %+v", phone)
	}
	if _, found := s.Phone("beta", "0101"); found {
		t.Error("a tenant reaches another's extension")
	}
	for _, c := range [][3]string{{"acme", "+442", "+44"}, {"acme", "+49", "+"}, {"beta", "+442", "+4"}, {"beta", "+1", "+"}} {
		if route, _ := s.Route(c[0], c[1]); route.Prefix != c[2] {
			t.Errorf("%v takes %+v", c, route)
		}
	}
	if music := s.Music("tune"); len(music) != 40000 || music[39998] != 1 || music[39999] != -1 || s.Music("") != nil {
		t.Errorf("music has %d samples", len(music))
	}
}

func TestExportAppliesAsNoChange(t *testing.T) {
	s := built(t)
	public := s.Export(false)
	if public.Trunks[0].Password != "" || public.Tenants[0].Phones[0].HA1 != "" {
		t.Error("the export holds secrets")
	}
	for _, file := range []File{public, s.Export(true), sample()} {
		if next, diff := with(t, s, Change{File: file, Prune: true}); !slices.Equal(next.Table(), s.Table()) {
			t.Errorf("it changed something: %+v", diff)
		}
	}
	if copied, _ := with(t, Open(nil), Change{File: s.Export(true)}); !reflect.DeepEqual(copied.Table(), s.Table()) {
		t.Error("a complete export does not rebuild the directory")
	}
}

func TestOmittedThingsStay(t *testing.T) {
	s := built(t)
	before, _ := s.Phone("acme", "0101")
	next, diff := with(t, s, tenantChange(Tenant{Name: "acme", Phones: []Phone{{Extension: "0101", Name: "Ann", Forward: before.Forward}}}))
	after, _ := next.Phone("acme", "0101")
	tenant, _ := next.Tenant("acme")
	if after.HA1 != before.HA1 || after.AuthUser != "Mufasa" || tenant.CallerID == "" || diff.Deleted != 0 {
		t.Errorf("lost something: %+v %+v", after, tenant)
	}
	if len(diff.Items) != 1 || !slices.Equal(diff.Items[0].Fields, []string{"name"}) {
		t.Errorf("diff: %+v", diff)
	}
	next, _ = with(t, next, Change{Phones: []PhoneRow{{Tenant: "acme", Domain: "acme.example", Extension: "0101", Password: "new"}}})
	if after, _ = next.Phone("acme", "0101"); after.HA1 == before.HA1 || after.Name != "Ann" || after.Forward == nil {
		t.Errorf("an import must change only the password: %+v", after)
	}
}

func TestANewDomainKeepsPasswordsWorking(t *testing.T) {
	next, _ := with(t, built(t), Change{File: File{Tenants: []Tenant{{Name: "acme", Domain: "beta.example"}, {Name: "beta", Domain: "acme.example", Phones: []Phone{{Extension: "100"}}}}}})
	for tenant, realm := range map[string]string{"acme": "acme.example", "beta": "beta.example"} {
		if phone, _ := next.Phone(tenant, "100"); phone.Realm != realm {
			t.Errorf("%s: realm %q", tenant, phone.Realm)
		}
	}
	if tenant, _ := next.TenantByDomain("acme.example"); tenant.Name != "beta" {
		t.Errorf("the domain leads to %q", tenant.Name)
	}
}

func TestANewDomainKeepsStoredHashesWorking(t *testing.T) {
	s := built(t)
	before, _ := s.Phone("acme", "100")
	file := s.Export(true)
	file.Tenants[0].Domain = "new.example"
	for range 2 {
		s, _ = with(t, s, Change{File: file})
		if phone, _ := s.Phone("acme", "100"); phone.Realm != "acme.example" || phone.HA1 != before.HA1 {
			t.Errorf("the realm is %q", phone.Realm)
		}
	}
	for want, given := range map[string]Phone{
		"":            {Extension: "100", HA1: strings.Repeat("a", 32)},
		"new.example": {Extension: "100", HA1: before.HA1, Realm: "new.example"},
	} {
		next, _ := with(t, s, Change{File: File{Tenants: []Tenant{{Name: "acme", Phones: []Phone{given}}}}})
		if phone, _ := next.Phone("acme", "100"); phone.Realm != want {
			t.Errorf("the realm is %q, not %q", phone.Realm, want)
		}
	}
}

func TestAnotherPlatformsHashIsGivenNoRealmByGuess(t *testing.T) {
	given := func(domain, realm string) Change {
		return Change{File: File{Tenants: []Tenant{{Name: "moved", Domain: domain, Phones: []Phone{{Extension: "100", HA1: strings.Repeat("a", 32), Realm: realm}}}}}}
	}
	s, _ := with(t, built(t), given("mistyped.example", ""))
	s, _ = with(t, s, given("mistyped.example", ""))
	if _, _, err := s.With(given("moved.example", "")); err == nil || !strings.Contains(err.Error(), "file.tenants.0.phones.0.realm") {
		t.Errorf("a hash that may be for either domain gives %v", err)
	}
	s, _ = with(t, s, given("moved.example", "moved.example"))
	s, _ = with(t, s, given("moved.example", ""))
	if phone, _ := s.Phone("moved", "100"); phone.Realm != "" {
		t.Errorf("the realm is %q", phone.Realm)
	}
}

// undated returns all that the snapshot stores, but for the dates on which tenants were deleted.
func undated(s *Snapshot) map[string][]byte {
	entries := maps.Collect(s.table.Scan("", ""))
	maps.DeleteFunc(entries, func(key string, _ []byte) bool { return refOf(key).Kind == kindDeleted })
	return entries
}

func TestDeletingLeavesOnlyItsDateBehind(t *testing.T) {
	s := built(t)
	if next, _ := with(t, s, Change{Prune: true}); len(undated(next)) != 0 || next.DeletedAt("acme").IsZero() {
		t.Error("prune left entries")
	}
	next, diff := with(t, s, Change{Delete: []Ref{{Kind: KindTenant, Name: "acme"}}})
	file := sample()
	file.Tenants = file.Tenants[1:]
	if want, _ := with(t, Open(nil), Change{File: file}); !reflect.DeepEqual(undated(next), undated(want)) || diff.Deleted != 5 {
		t.Errorf("deleting a tenant: %+v", diff)
	}
}

func TestAForwardOfAnyLengthProtectsItsTarget(t *testing.T) {
	for length := 1; length < 40; length++ {
		target := strings.Repeat("a", length)
		s, _ := with(t, built(t), tenantChange(Tenant{Name: "beta", Phones: []Phone{
			{Extension: target, Password: "x"}, {Extension: "1", HA1: strings.Repeat("0", 32), Forward: &Forward{Busy: Destination(target)}},
		}}))
		if _, _, err := s.With(Change{Delete: []Ref{{KindPhone, "beta", target}}}); err == nil {
			t.Errorf("%s was deleted", target)
		}
	}
}

func TestANumberMovesBetweenTenants(t *testing.T) {
	s, _ := with(t, built(t), tenantChange(Tenant{Name: "acme", CallerID: "+12025550199"}))
	next, _ := with(t, s, Change{MoveNumbers: true, Numbers: []NumberRow{{Tenant: "beta", Number: "12025550100", Destination: "100"}}})
	for tenant, want := range map[string]int{"acme": 0, "beta": 1, "": 1} {
		if refs := slices.Collect(next.Refs(KindNumber, tenant, "")); len(refs) != want {
			t.Errorf("%q lists %v", tenant, refs)
		}
	}
}

func TestRefusals(t *testing.T) {
	phone := func(p Phone) Change { return tenantChange(Tenant{Name: "acme", Phones: []Phone{p}}) }
	rows := func(rows ...PhoneRow) Change { return Change{Phones: rows} }
	for want, change := range map[string]Change{
		"file.tenants.0.domain: the domain beta.example belongs": tenantChange(Tenant{Name: "new", Domain: "BETA.example"}),
		"file.tenants.0.domain: domain is missing":               tenantChange(Tenant{Name: "new"}),
		"file.tenants.0.music: no sound":                         tenantChange(Tenant{Name: "beta", Music: "other"}),
		"phones.0.password: phone 7 of acme needs":               phone(Phone{Extension: "7"}),
		"phones.0.password: a new auth_user":                     phone(Phone{Extension: "100", AuthUser: "x"}),
		"phones.0.password: password must be one line":           phone(Phone{Extension: "100", Password: "hush\n"}),
		"phones.0.name: name":                                    phone(Phone{Extension: "100", Name: "a\r\nVia: x"}),
		"phones.0.extension: extension 200 is taken":             phone(Phone{Extension: "200", Password: "x"}),
		"forward.always: there is no phone 999 of acme":          phone(Phone{Extension: "100", Forward: &Forward{Always: "999"}}),
		"forward.busy: forward \"sip:a@b>;x\"":                   phone(Phone{Extension: "100", Forward: &Forward{Busy: "sip:a@b>;x"}}),
		"phones.0.domain: tenant acme has the domain":            rows(PhoneRow{Tenant: "acme", Domain: "x.example", Extension: "1", Password: "x"}),
		"phones.0.extension: extension 101 looks like":           rows(PhoneRow{Tenant: "acme", Extension: "101", Password: "x"}),
		"phones.1: phone 1 of acme was given earlier":            rows(PhoneRow{Tenant: "acme", Extension: "1", Password: "x"}, PhoneRow{Tenant: "acme", Extension: "1", Password: "y"}),
		`numbers.0.tenant: there is no tenant "nobody"`:          {Numbers: []NumberRow{{Tenant: "nobody", Number: "+12025550111", Destination: "+12025550112"}}},
		"numbers.0.number: number 2025550111 has no plus":        {Numbers: []NumberRow{{Tenant: "acme", Number: "2025550111", Destination: "100"}}},
		"sources.0: source 0.0.0.0/0":                            {File: File{Trunks: []Trunk{{Name: "t", Host: "h", Sources: []netip.Prefix{netip.MustParsePrefix("0.0.0.0/0")}}}}},
		"group 200 of acme still needs trunk main":               {Delete: []Ref{{Kind: KindTrunk, Name: "main"}}},
		"number +12025550100 still needs":                        {Delete: []Ref{{KindGroup, "acme", "200"}}},
	} {
		_, _, err := built(t).With(change)
		if _, ok := errors.AsType[Problems](err); !ok || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "hush") {
			t.Errorf("want %q, got %v", want, err)
		}
	}
}

func TestWhatFormat1StoredIsNotTakenForChanged(t *testing.T) {
	base, old := built(t), map[string][]byte{}
	for key, value := range base.table.Scan("", "") {
		if kindNames[Kind(key[0])] != "" {
			old[key] = append([]byte{1}, value[1:]...)
		}
	}
	base = Open(base.table.With(old))
	if _, diff := with(t, base, Change{File: base.Export(false)}); len(old) == 0 || len(diff.Items) > 0 {
		t.Errorf("of %d things: %+v", len(old), diff)
	}
}
