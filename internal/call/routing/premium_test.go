package routing

import (
	"testing"

	"stayline/internal/provision/directory"
)

func TestPremiumNumbersAreBarredInEveryCountry(t *testing.T) {
	for number, want := range map[string]bool{
		"+48701234567": true, "+48123456789": false, "+48800123456": false,
		"+469001234567": true, "+46701234567": false,
		"+81990123456": true, "+819012345678": false,
		"+448431234567": false, "+33812345678": false, "+39166123456": true, "+3270223456": true, "+33836011234": true,
	} {
		tenant := directory.Tenant{CountryCode: number[1:3]}
		if barred(tenant, number) != want {
			t.Errorf("%s is barred: %t", number, !want)
		}
		if tenant.Allow = []string{number[:5]}; barred(tenant, number) {
			t.Errorf("%s is barred though it is allowed", number)
		}
	}
}
