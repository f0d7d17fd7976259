package routing

import (
	"slices"
	"testing"

	"stayline/internal/provision/directory"
)

func TestEachTenantReachesItsOwnEmergencyService(t *testing.T) {
	dir, err := directory.Build(directory.File{
		Tenants: []directory.Tenant{
			{Name: "us", Domain: "us.test", Phones: []directory.Phone{{Extension: "112", Password: "p"}}},
			{Name: "own", Domain: "own.test"}, {Name: "uk", Domain: "uk.test", CountryCode: "44"},
		},
		Trunks: []directory.Trunk{{Name: "all", Host: "a.test"}, {Name: "own", Host: "b.test"}, {Name: "uk", Host: "c.test"}},
		Emergency: []directory.Emergency{
			{Number: "911", Trunks: []string{"all"}}, {Number: "911", Tenant: "own", Trunks: []string{"own"}}, {Number: "112", CountryCode: "44", Trunks: []string{"uk"}},
		},
	})
	if err != nil {
		t.Fatal(err)
	}
	for asked, trunks := range map[[2]string][]string{
		{"us", "911"}: {"all"}, {"own", "911"}: {"own"}, {"own", "9+1911"}: {"own"}, {"uk", "112"}: {"uk"}, {"uk", "9112"}: {"uk"}, {"us", "112"}: nil, {"us", "9112"}: nil,
		{"uk", "141112"}: {"uk"}, {"uk", "1470112"}: {"uk"}, {"uk", "091410112"}: nil, {"uk", "9141112"}: nil, {"us", "141911"}: nil,
	} {
		if target := Dial(dir, asked[0], asked[1]); !slices.Equal(target.Trunks, trunks) || target.Emergency != (trunks != nil) {
			t.Errorf("%v: %+v", asked, target)
		}
	}
}

func TestAStoredExtensionWinsOnlyOverAnotherCountrysEmergencyNumber(t *testing.T) {
	for _, c := range []struct {
		country, digits, other string
		emergency              bool
	}{
		{"1", "112", "911", false}, {"", "112", "911", false}, {"44", "110", "999", false},
		{"44", "112", "999", true}, {"49", "110", "112", true}, {"", "911", "112", true}, {"1", "933", "911", true}, {"", "112", "999", true},
	} {
		trunks := []string{"carrier"}
		dir, _, err := directory.Open(nil).With(directory.Change{Restored: true, File: directory.File{
			Tenants:   []directory.Tenant{{Name: "t", Domain: "t.test", CountryCode: c.country, Phones: []directory.Phone{{Extension: c.digits, Password: "p"}}}},
			Trunks:    []directory.Trunk{{Name: "carrier", Host: "carrier.test"}},
			Emergency: []directory.Emergency{{Number: c.digits, Trunks: trunks}, {Number: c.other, Trunks: trunks}},
		}})
		if err != nil {
			t.Fatal(err)
		}
		if target := Dial(dir, "t", c.digits); target.Emergency != c.emergency || (target.Kind == Phone) == c.emergency {
			t.Errorf("%+v: %+v", c, target)
		}
		if !Dial(dir, "t", "9"+c.digits).Emergency || Follow(dir, "t", directory.Destination(c.digits)).Kind != Phone {
			t.Errorf("%+v: a prefix must mean the service, and a destination the extension", c)
		}
	}
}
