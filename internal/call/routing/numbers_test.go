package routing

import (
	"strconv"
	"testing"

	"github.com/nyaruka/phonenumbers"

	"stayline/internal/provision/directory"
)

func TestAPastedNumberIsDialledAsItLooks(t *testing.T) {
	const number = "+13035550199"
	dir := build(t, directory.Tenant{Phones: []directory.Phone{{Extension: "ann.b", Password: "secret"}}})
	for dialled, want := range map[string]string{
		"\u202d+1 (303) 555-0199\u202c": number, "\u200e303\u2011555\u20130199": number, "\ufeff303\u00a0555\u202f0199": number, "303/555.0199": number,
		"\uff0b\uff11\uff08303\uff095550199": number, "\u2066100\u2069": "100", "\u202d911\u202c": "911", "8-911": "911", "\u202d8911\u202c": "8911", "ann.b": "ann.b", "303555O199": "",
	} {
		if target := Dial(dir, "t", dialled); target.Name != want {
			t.Errorf("%+q: %+v", dialled, target)
		}
	}
}

func TestACallersNumberInAnotherFormatIsNotGuessed(t *testing.T) {
	for _, c := range []struct{ format, country, written, want string }{
		{"national", "44", "442079460123", "+442079460123"}, {"national", "44", "2079460123", "+442079460123"}, {"national", "44", "14155550123", "+14155550123"},
		{"national", "49", "493023125001", "+493023125001"}, {"national", "39", "390612345678", "+390612345678"}, {"national", "39", "3931234567", "+393931234567"},
		{"national", "", "442079460123", "+442079460123"}, {"national", "", "6465550123", "+16465550123"}, {"national", "", "0612345678", "0612345678"},
		{"national", "", "6834002", "6834002"}, {"e164", "1", "4155550123", "+14155550123"}, {"e164", "44", "02079460123", "+442079460123"},
		{"e164", "49", "5215512345678", "5215512345678"}, {"", "49", "5215512345678", "5215512345678"}, {"e164", "49", "447700900123", "+447700900123"},
		{"", "", "14155550123", "+14155550123"}, {"", "", "4155550123", "4155550123"}, {"", "1", "6468350123", "6468350123"},
		{"", "", "01132960123", "01132960123"}, {"", "", "011442079460123", "+442079460123"}, {"", "", "0000000000", "0000000000"}, {"", "", "Unknown", "Unknown"},
	} {
		if got := FromTrunk(directory.Trunk{NumberFormat: c.format, CountryCode: c.country}, c.written); got != c.want {
			t.Errorf("%+v: %s", c, got)
		}
	}
}

func TestEveryCountrysNumbersAreReadAsATrunkWritesThem(t *testing.T) {
	for region := range phonenumbers.GetSupportedRegions() {
		example := phonenumbers.GetExampleNumber(region)
		number := phonenumbers.Format(example, phonenumbers.E164)
		for _, country := range []string{"", "39", "44", "45", "49", strconv.Itoa(int(example.GetCountryCode()))} {
			for _, format := range []string{"+e164", "e164", "national"} {
				trunk := directory.Trunk{NumberFormat: format, CountryCode: country}
				written := ForTrunk(trunk, number)
				if got := FromTrunk(trunk, written); got != number && (got != written || len(written) >= minDigits) {
					t.Errorf("a trunk of %q with %s reads %s as %s, not %s", country, format, written, got, number)
				}
			}
		}
	}
}

func TestANationalTrunkGetsWhatItsCountryDials(t *testing.T) {
	for _, c := range []struct{ country, number, written string }{
		{"61", "+611800160401", "1800160401"}, {"61", "+611300975707", "1300975707"}, {"61", "+61255501234", "0255501234"}, {"61", "+12125550188", "001112125550188"},
		{"81", "+442079460123", "010442079460123"}, {"7", "+74951234567", "84951234567"}, {"7", "+442079460123", "810442079460123"},
		{"36", "+3612345678", "0612345678"}, {"52", "+522001234567", "2001234567"}, {"54", "+5491123456789", "0111523456789"},
		{"972", "+442079460123", "00442079460123"}, {"55", "+442079460123", "+442079460123"}, {"44", "+447700900123", "07700900123"},
	} {
		trunk := directory.Trunk{NumberFormat: "national", CountryCode: c.country}
		if written, read := ForTrunk(trunk, c.number), FromTrunk(trunk, c.written); written != c.written || read != c.number || !Names(trunk, c.written, c.number) {
			t.Errorf("%+v: written %s, read %s", c, written, read)
		}
	}
}

func TestNoNumberAtHomeIsDialledAsOneAbroad(t *testing.T) {
	for country, number := range map[string]string{"7": "+710442079460123", "81": "+8110442079460123", "65": "+65001442079460", "972": "+972134420794601"} {
		if trunk := (directory.Trunk{NumberFormat: "national", CountryCode: country}); !misreadBy(trunk, number) {
			t.Errorf("%s is dialled as %s", number, ForTrunk(trunk, number))
		}
	}
}

func TestEveryKindOfNumberIsDialledInItsOwnCountry(t *testing.T) {
	for region := range phonenumbers.GetSupportedRegions() {
		for kind := phonenumbers.FIXED_LINE; kind < phonenumbers.UNKNOWN; kind++ {
			example := phonenumbers.GetExampleNumberForType(region, kind)
			if example == nil {
				continue
			}
			number, trunk := phonenumbers.Format(example, phonenumbers.E164), directory.Trunk{NumberFormat: "national", CountryCode: strconv.Itoa(int(example.GetCountryCode()))}
			written := ForTrunk(trunk, number)
			if dialled, _ := phonenumbers.Parse(written, region); phonenumbers.Format(dialled, phonenumbers.E164) != number {
				t.Errorf("%s is written as %s, which reaches %v", number, written, dialled)
			}
			if read := FromTrunk(trunk, written); read != number && len(written) > minDigits || countryOf(trunk.CountryCode).takesForAbroad(number) {
				t.Errorf("%s is written as %s, and read as %s", number, written, read)
			}
		}
	}
}
