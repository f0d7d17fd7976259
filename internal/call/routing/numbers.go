package routing

import (
	"cmp"
	"slices"
	"strings"

	"stayline/internal/provision/directory"
)

const (
	northAmerica = "1"
	minDigits    = 7
	maxDigits    = 15 // ITU-T E.164 §6.1.
)

// plan is how numbers are dialled in one country.
type plan struct{ country, national, international string }

func planOf(country, national, international string) plan {
	if country = cmp.Or(country, northAmerica); country == northAmerica {
		return plan{country, cmp.Or(national, "1"), cmp.Or(international, "011")}
	}
	return plan{country, cmp.Or(national, "0"), cmp.Or(international, "00")}
}

var separators = strings.NewReplacer("-", "", ".", "", "(", "", ")", "", " ", "")

// e164 returns dialled digits as a number with its plus.
func (p plan) e164(dialled string) (string, bool) {
	digits, plus := strings.CutPrefix(separators.Replace(dialled), "+")
	if len(digits) < minDigits || strings.Trim(digits, "0123456789") != "" {
		return "", false
	}
	switch {
	case plus:
	case strings.HasPrefix(digits, p.international):
		digits = digits[len(p.international):]
	case strings.HasPrefix(digits, p.national):
		digits = p.country + digits[len(p.national):]
	case p.country != northAmerica || len(digits) <= 10:
		digits = p.country + digits
	}
	return "+" + digits, digits != "" && digits[0] != '0' && len(digits) <= maxDigits
}

// FromTrunk returns a number that a carrier wrote, in E.164; or unchanged, if it is not a public number.
func FromTrunk(trunk directory.Trunk, written string) string {
	p, dialled := planOf(trunk.CountryCode, "", ""), written
	if trunk.NumberFormat != "national" && !strings.HasPrefix(written, "+") && !strings.HasPrefix(written, "0") {
		dialled = "+" + written
	}
	if number, ok := p.e164(dialled); ok {
		return number
	}
	return written
}

// ForTrunk returns a number as the carrier writes it. Anything but an E.164 number stays as it is.
func ForTrunk(trunk directory.Trunk, number string) string {
	digits, public := strings.CutPrefix(number, "+")
	if !public {
		return number
	}
	switch p := planOf(trunk.CountryCode, "", ""); {
	case trunk.NumberFormat == "e164":
		return digits
	case trunk.NumberFormat != "national":
		return number
	case !strings.HasPrefix(digits, p.country):
		return p.international + digits
	case p.country == northAmerica:
		return digits[len(p.country):]
	default:
		return p.national + digits[len(p.country):]
	}
}

// costly lists the prefixes that are barred even inside the tenant's own country code: premium rates, and
// the parts of the North American plan that are billed as international.
var costly = strings.Fields(`
	+1900 +1976
	+1242 +1246 +1264 +1268 +1284 +1345 +1441 +1473 +1649 +1658 +1664 +1721 +1758 +1767 +1784 +1809 +1829 +1849
	+1868 +1869 +1876
	+3190 +3290 +3389 +34803 +34806 +34807 +3490 +3989 +4190 +439 +449 +4487 +4470 +44118
	+49900 +49137 +49118 +35315 +6119 +64900`)

func barred(tenant directory.Tenant, number string) bool {
	starts := func(prefix string) bool { return strings.HasPrefix(number, prefix) }
	if !starts("+") || slices.ContainsFunc(tenant.Allow, starts) {
		return false
	}
	return !starts("+"+cmp.Or(tenant.CountryCode, northAmerica)) || slices.ContainsFunc(costly, starts)
}
