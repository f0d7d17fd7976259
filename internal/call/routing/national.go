package routing

import (
	"cmp"
	"regexp"
	"strconv"
	"strings"
	"sync"

	"github.com/nyaruka/phonenumbers"
)

// country is how numbers are dialled in the country of a calling code, as libphonenumber knows it.
type country struct {
	code, region string
	// national goes before a number at home whose range the library does not know.
	national string
	// international goes before a number abroad. It is a plus where each carrier has a prefix of its own.
	international string
	// abroad matches every such prefix.
	abroad *regexp.Regexp
	// layouts give a number's digits at home, without the national prefix. A few add or drop some, as for Argentina's mobiles.
	layouts []*phonenumbers.NumberFormat
}

var countries = sync.OnceValue(func() map[string]country {
	all := map[string]country{}
	collection, _ := phonenumbers.MetadataCollection() // The library has read the same as it started.
	for _, m := range collection.GetMetadata() {
		prefixes := m.GetInternationalPrefix()
		if prefixes == "" || phonenumbers.GetRegionCodeForCountryCode(int(m.GetCountryCode())) != m.GetId() {
			continue
		}
		c := country{
			code: strconv.Itoa(int(m.GetCountryCode())), region: m.GetId(), national: m.GetNationalPrefix(), international: "+",
			abroad: regexp.MustCompile("^(?:" + prefixes + ")"),
		}
		for _, f := range m.GetNumberFormat() {
			c.layouts = append(c.layouts, &phonenumbers.NumberFormat{Pattern: f.Pattern, Format: f.Format, LeadingDigitsPattern: f.LeadingDigitsPattern})
		}
		for _, prefix := range []string{"00", phonenumbers.NormalizeDigitsOnly(m.GetPreferredInternationalPrefix()), prefixes} {
			if allDigits(prefix) && c.abroad.FindString(prefix) == prefix {
				c.international = prefix
				break
			}
		}
		all[c.code] = c
	}
	return all
})

// countryOf gives a code that is no country's the usual prefixes.
func countryOf(code string) country {
	code = cmp.Or(code, northAmerica)
	if c, known := countries()[code]; known {
		return c
	}
	p := planOf(code, "", "")
	return country{code: code, national: p.national, international: p.international, abroad: usualAbroad}
}

var usualAbroad = regexp.MustCompile("^00")

// write returns a number in E.164 as it is dialled in the country.
func (c country) write(number string) string {
	rest, home := strings.CutPrefix(number, "+"+c.code)
	switch {
	case !home:
		return c.international + number[1:]
	case c.code == northAmerica:
		return rest
	case fitOf(number) != assigned: // Without the prefix it could be a service's, or local.
		return c.national + rest
	}
	parsed, _ := phonenumbers.Parse(number, "") // fitOf has parsed it.
	// The library says whether the prefix is needed. In putting it on, it garbles a number whose first group is not dialled.
	digits := phonenumbers.NormalizeDigitsOnly(phonenumbers.FormatByPattern(parsed, phonenumbers.NATIONAL, c.layouts))
	if phonenumbers.NormalizeDigitsOnly(phonenumbers.Format(parsed, phonenumbers.NATIONAL)) == digits {
		return digits
	}
	return c.national + digits
}

// read reports false unless the digits are just what write makes of a number that can exist.
func (c country) read(digits string) (number string, exact bool) {
	parsed, err := phonenumbers.Parse(digits, c.region)
	if err != nil || len(digits) < minDigits {
		return "", false
	}
	number = phonenumbers.Format(parsed, phonenumbers.E164)
	least := assigned
	if strings.HasPrefix(digits, c.international) {
		least = possible
	}
	return number, fitOf(number) >= least && c.write(number) == digits
}

// takesForAbroad reports whether a number of the country would be dialled there as one of another.
func (c country) takesForAbroad(number string) bool {
	return strings.HasPrefix(number, "+"+c.code) && c.abroad.MatchString(c.write(number))
}
