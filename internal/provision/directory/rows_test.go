package directory

import (
	"strings"
	"testing"
)

func TestAnImportRefusesWhatHasLostItsPlusOrZeros(t *testing.T) {
	const number = "+12025550111"
	phone := func(extension, user, password string) Change {
		return Change{Phones: []PhoneRow{{Tenant: "acme", Extension: extension, AuthUser: user, Password: password}}}
	}
	to := func(destination Destination) Change {
		return Change{Numbers: []NumberRow{{Tenant: "acme", Number: number, Destination: destination}}}
	}
	for _, c := range []struct {
		before, after Change
		want          string
	}{
		{phone("7", "004217", "x"), phone("7", "4217", "x"), "auth_user: auth_user 4217 looks like"},
		{phone("7", "+4217", "x"), phone("7", "4217", "x"), "auth_user: auth_user 4217 looks like"},
		{phone("7", "", "000918273"), phone("7", "", "918273"), "password: the password looks like"},
		{phone("000007", "", "x"), phone("7", "", "x"), "extension: extension 7 looks like"},
		{phone("+4455", "", "x"), phone("4455", "", "x"), "extension: extension 4455 looks like"},
		{to("+6495550100"), to("6495550100"), "destination: destination 6495550100"},
		{to("100"), to("6495550100"), "destination: destination 6495550100 has no plus"},
		{to("+6834002"), to("6834002"), "destination: destination 6834002"},
		{Change{Phones: phone("101", "", "x").Phones, File: sample(), Numbers: to("0101").Numbers}, to("101"), "destination: destination 101 looks like"},
	} {
		s, _ := with(t, built(t), c.before)
		if _, _, err := s.With(c.after); err == nil || !strings.Contains(err.Error(), c.want) || strings.Contains(err.Error(), "918273") {
			t.Errorf("want %q, got %v", c.want, err)
		}
	}
	s, _ := with(t, built(t), phone("5550142", "", "x"))
	for given, want := range map[Destination]Destination{"5550142": "5550142", "12025550199": "+12025550199", "011442079460000": "011442079460000", "911": "911"} {
		next, _ := with(t, s, to(given))
		if row, _ := next.NumberRow(number); row.Destination != want {
			t.Errorf("%s is read as %s", given, row.Destination)
		}
	}
}

func TestANumberDoesNotOutliveItsTenant(t *testing.T) {
	change := Change{Numbers: []NumberRow{{Tenant: "beta", Number: "+12025550177", Destination: "+13035550100"}}, Delete: []Ref{{Kind: KindTenant, Name: "beta"}}}
	if _, _, err := built(t).With(change); err == nil || !strings.Contains(err.Error(), "there is no tenant beta") {
		t.Error(err)
	}
}

func TestAnExtensionThatCouldBeANumberIsNotDeletedWhileNamed(t *testing.T) {
	for _, extension := range []string{"5550142", "+13035550142"} {
		s, _ := with(t, built(t), tenantChange(Tenant{Name: "beta", Phones: []Phone{{Extension: extension, Password: "x"}},
			Numbers: []Number{{Number: "+12025550177", Destination: Destination(extension)}, {Number: "+12025550178", Destination: "5550143"}}}))
		if _, _, err := s.With(Change{Delete: []Ref{{KindPhone, "beta", extension}}}); err == nil || !strings.Contains(err.Error(), "still needs phone "+extension) {
			t.Errorf("%s: %v", extension, err)
		}
		with(t, s, Change{Delete: []Ref{{KindPhone, "beta", "100"}}})
	}
}

func TestDeletingAnExtensionNeverSendsItsCallsToAnEmergencyNumber(t *testing.T) {
	stored := tenantChange(Tenant{Name: "beta", Phones: []Phone{{Extension: "911", Password: "x"}}, Groups: []Group{{Extension: "2", Members: []Destination{"911"}}}})
	stored.Restored = true // Only an earlier release accepted it.
	s, _ := with(t, built(t), stored)
	if _, _, err := s.With(Change{Delete: []Ref{{KindPhone, "beta", "911"}}}); err == nil || !strings.Contains(err.Error(), "still needs phone 911") {
		t.Error(err)
	}
}
