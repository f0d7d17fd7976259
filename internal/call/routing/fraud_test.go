package routing

import (
	"testing"

	"stayline/internal/provision/directory"
)

func TestTheBarJudgesTheNumberThatTheCarrierReads(t *testing.T) {
	for _, c := range []struct{ country, dialled, want string }{
		{"1", "+101133199001234", ""}, {"1", "+119005550123", ""}, {"1", "011101133199001234", ""}, {"1", "+10101234567", ""},
		{"1", "+13035550199", "+13035550199"},
		{"44", "+44033199001234", ""}, {"44", "+440033199001234", ""}, {"44", "+4409098790000", ""}, {"44", "+4402079460999", ""},
		{"39", "+390033199001234", ""}, {"39", "+390612345678", "+390612345678"}, {"34", "+340033199001234", ""},
	} {
		for _, format := range []string{"national", "e164", "+e164"} {
			dir, err := directory.Build(directory.File{
				Tenants: []directory.Tenant{{Name: "t", Domain: "t.test", CountryCode: c.country}},
				Trunks:  []directory.Trunk{{Name: "carrier", Host: "carrier.test", NumberFormat: format, CountryCode: c.country}},
				Routes:  []directory.Route{{Prefix: "+", Trunks: []string{"carrier"}}},
			})
			if err != nil {
				t.Fatal(err)
			}
			if target := Dial(dir, "t", c.dialled); (target.Kind == Trunks) != (c.want != "") || c.want != "" && target.Name != c.want {
				t.Errorf("%+v on a trunk with %s: %+v", c, format, target)
			}
		}
	}
}

func TestAServicesDigitsGoOutOnlyBehindTheCountryCode(t *testing.T) {
	for format, sent := range map[string]bool{"national": false, "e164": true, "+e164": true} {
		dir, err := directory.Build(directory.File{
			Tenants: []directory.Tenant{{Name: "t", Domain: "t.test"}},
			Trunks:  []directory.Trunk{{Name: "carrier", Host: "carrier.test", NumberFormat: format}},
			Routes:  []directory.Route{{Prefix: "+", Trunks: []string{"carrier"}}},
		})
		if err != nil {
			t.Fatal(err)
		}
		for _, dialled := range []string{"9115550123", "+13112000012", "+1442079460123"} {
			if target := Dial(dir, "t", dialled); (target.Kind == Trunks) != sent {
				t.Errorf("%s on a trunk with %s: %+v", dialled, format, target)
			}
		}
	}
}

func TestADigitForAnOutsideLineDialsNoOtherCountry(t *testing.T) {
	for _, dialled := range []string{"913035550199", "93035550199"} {
		if target := Dial(build(t, directory.Tenant{}), "t", dialled); target.Failure != NotFound {
			t.Errorf("%s: %+v", dialled, target)
		}
	}
}

func TestAnExtensionNeverPassesForAPublicNumber(t *testing.T) {
	const own = "+13125550104"
	for extension, want := range map[string]string{
		"101": "101", own: own, own[1:]: own, "+12025550100": "", "12025550100": "", "2025550100": "", "202-555-0100": "", "+911": "",
	} {
		dir := build(t, directory.Tenant{Phones: []directory.Phone{{Extension: extension, Password: "secret"}}, Numbers: []directory.Number{{Number: own, Destination: "100"}}})
		id := Present(dir, Party{Tenant: "t", Extension: extension}, Dial(dir, "t", "+14155550123"))
		if id.Number != want || id.Asserted != want || id.Withheld != (want == "") {
			t.Errorf("%s is shown as %+v", extension, id)
		}
	}
	dir := build(t, directory.Tenant{Phones: []directory.Phone{{Extension: "+12025550100", Password: "secret"}}})
	if id := Present(dir, Party{Tenant: "t", Extension: "+12025550100"}, Dial(dir, "t", "911")); id.Number != Anonymous || id.Asserted != "" {
		t.Errorf("an emergency call shows %+v", id)
	}
}

func TestTheRegisteredContactIsNoDialledNumber(t *testing.T) {
	trunk := directory.Trunk{Register: true, Username: "13125550100@realm"}
	for to, want := range map[string]string{"+442079460100": "uk", "13125550100": "us", "+14155550123": "us"} {
		if tenant, _ := Inbound(testDirectory(t), trunk, "13125550100", to); tenant != want {
			t.Errorf("a call to the Contact with To %s goes to %q", to, tenant)
		}
	}
	if tenant, _ := Inbound(testDirectory(t), trunk, "+13125550100", "+442079460100"); tenant != "us" {
		t.Errorf("a forwarded call goes to %q", tenant)
	}
}

func TestOrdinaryNumbersThatBeginLikePremiumOnesAreNotBarred(t *testing.T) {
	for _, c := range []struct{ country, ordinary, premium string }{
		{"44", "+441184960123", "+44118118"}, {"353", "+35315550123", "+3531550123456"}, {"34", "+34900123456", "+34905123456"},
	} {
		if tenant := (directory.Tenant{CountryCode: c.country}); barred(tenant, c.ordinary) || !barred(tenant, c.premium) || !barred(directory.Tenant{}, c.ordinary) {
			t.Errorf("%+v", c)
		}
	}
}
