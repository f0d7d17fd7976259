package routing

import (
	"testing"
	"time"

	"stayline/internal/provision/directory"
)

func build(t *testing.T, tenant directory.Tenant) directory.Directory {
	tenant.Name, tenant.Domain, tenant.Allow = "t", "t.test", []string{"+"}
	tenant.Phones = append(tenant.Phones, directory.Phone{Extension: "100", Password: "secret"}, directory.Phone{Extension: "8911", Password: "secret"})
	dir, err := directory.Build(directory.File{
		Tenants: []directory.Tenant{tenant}, Trunks: []directory.Trunk{{Name: "carrier", Host: "carrier.test"}},
		Routes:    []directory.Route{{Prefix: "+", Trunks: []string{"carrier"}}},
		Emergency: []directory.Emergency{{Number: "911", Trunks: []string{"carrier"}}, {Number: "112", Trunks: []string{"carrier"}}},
	})
	if err != nil {
		t.Fatal(err)
	}
	return dir
}

func TestOnlyWholeNumbersGoOut(t *testing.T) {
	for _, c := range []struct{ country, area, dialled, want string }{
		{"", "", "5550123", ""}, {"", "", "15550123", ""}, {"", "", "415555012", ""}, {"", "", "141555501234", ""},
		{"", "312", "5550123", "+13125550123"}, {"", "312", "55501234", ""}, {"", "312", "4155550123", "+14155550123"}, {"", "312", "55501", ""},
		{"44", "", "79460999", ""}, {"44", "20", "79460999", "+442079460999"}, {"44", "", "2079460999", "+442079460999"},
		{"44", "1632", "960123", "+441632960123"}, {"39", "", "0612345678", "+390612345678"}, {"45", "", "32123456", "+4532123456"},
	} {
		target := Dial(build(t, directory.Tenant{CountryCode: c.country, AreaCode: c.area}), "t", c.dialled)
		if target.Name != c.want || c.want == "" && target.Failure != NotFound {
			t.Errorf("%+v: %+v", c, target)
		}
	}
}

func TestEmergencyNumberAfterAPrefix(t *testing.T) {
	for country, numbers := range map[string]map[string]string{
		"1": {
			"911": "911", "9911": "911", "1911": "911", "91911": "911", "99911": "911", "0911": "911", "+911": "911", "+1911": "911", "9,911": "911",
			"*67911": "911", "*679911": "911", "9*67911": "911", "9*671911": "911", "9#31#911": "911", "911#": "911", "9-1-1": "911", "8911": "", "2911": "", "9110": "", "4155550911": "", "5550911": "",
		},
		"44": {"9112": "112", "0112": "112", "90112": "112", "+44112": "112", "0044112": "112", "#31#112": "112", "1112": "", "02079460112": ""},
	} {
		dir := build(t, directory.Tenant{CountryCode: country})
		for dialled, want := range numbers {
			target := Dial(dir, "t", dialled)
			if target.Emergency != (want != "") || IsEmergency(dir, target, time.Time{}) != target.Emergency || target.Emergency && target.Name != want {
				t.Errorf("%s: %+v", dialled, target)
			}
		}
	}
}

func TestEmergencyCallShowsANumberThatCanBeCalledBack(t *testing.T) {
	forwarded, other := directory.Number{Number: "+13125550101", Destination: "+14155550123"}, directory.Number{Number: "+13125550102", Destination: "8911"}
	group, direct := directory.Number{Number: "+13125550103", Destination: "200"}, directory.Number{Number: "+13125550104", Destination: "100"}
	numbers := []directory.Number{forwarded, other, group, direct}
	for n, want := range []string{"100", forwarded.Number, other.Number, group.Number, direct.Number} {
		dir := build(t, directory.Tenant{Numbers: numbers[:n], Groups: []directory.Group{{Extension: "200", Members: []directory.Destination{"100"}}}})
		if id := Present(dir, Party{Tenant: "t", Extension: "100", Withheld: true}, Dial(dir, "t", "911")); id.Number != want || id.Withheld {
			t.Errorf("with %d numbers: %+v", n, id)
		}
	}
}

func TestPickupIsNoEmergencyCallUnlessItBeginsLikeACallerIDCode(t *testing.T) {
	dir := build(t, directory.Tenant{
		Phones: []directory.Phone{{Extension: "2112", Password: "secret"}},
		Groups: []directory.Group{{Extension: "4911", Members: []directory.Destination{"100"}}},
	})
	for dialled, want := range map[string]bool{"*82112": true, "*84911": false, "*678911": true, "#31#8911": true, "*82911": true, "*67112": true} {
		if target := Dial(dir, "t", dialled); target.Emergency != want || !want && target.Failure != NotFound {
			t.Errorf("%s: %+v", dialled, target)
		}
	}
}

func TestOutsideNorthAmericaAPickupIsNeverAnEmergencyCall(t *testing.T) {
	dir := build(t, directory.Tenant{CountryCode: "49", Phones: []directory.Phone{{Extension: "2112", Password: "secret"}}})
	if meant := Read(dir, "t", "*82112"); !meant.PicksUp || meant.Target.Emergency {
		t.Errorf("an extension: %+v", meant)
	}
	if meant := Read(dir, "t", "*82911"); meant.PicksUp || !meant.Target.Emergency {
		t.Errorf("no extension: %+v", meant)
	}
}
