package routing

import (
	"cmp"
	"regexp"
	"slices"
	"strings"
	"unicode"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/nyaruka/phonenumbers"
	"golang.org/x/text/unicode/norm"

	"stayline/internal/provision/directory"
)

const (
	northAmerica = "1"
	minDigits    = 7
	maxDigits    = 15 // ITU-T E.164 §6.1.
	// americanDigits follow the country code in North America.
	americanDigits = 10
	// A number dialled without its area code has so many digits.
	minLocalDigits, maxLocalDigits = 5, 8
)

// plan is how numbers are dialled in one country.
type plan struct{ country, national, international, area string }

func planOf(country, national, international string) plan {
	if country = cmp.Or(country, northAmerica); country == northAmerica {
		return plan{country, cmp.Or(national, "1"), cmp.Or(international, "011"), ""}
	}
	if !directory.DialledWhole(country) {
		national = cmp.Or(national, "0")
	}
	return plan{country, national, cmp.Or(international, "00"), ""}
}

func tenantPlan(t directory.Tenant) plan {
	p := planOf(t.CountryCode, t.NationalPrefix, t.InternationalPrefix)
	p.area = t.AreaCode
	return p
}

// visible returns text without the unseen marks that come with it when it is pasted.
func visible(text string) string {
	return strings.TrimSpace(without(text, func(r rune) bool { return unicode.Is(unicode.Cf, r) }))
}

// bare returns a number without what only lays it out: those marks, spaces, dashes and brackets.
func bare(written string) string {
	return without(norm.NFKC.String(written), func(r rune) bool {
		return strings.ContainsRune("-./() ", r) || r > unicode.MaxASCII && unicode.In(r, unicode.Cf, unicode.Z, unicode.Dash)
	})
}

func without(text string, unwanted func(rune) bool) string {
	return strings.Map(func(r rune) rune {
		if unwanted(r) {
			return -1
		}
		return r
	}, text)
}

func allDigits(text string) bool { return text != "" && strings.Trim(text, "0123456789") == "" }

// e164 returns dialled digits as a number with its plus, and whether they are a whole one. A local number is whole
// only with the plan's area code.
func (p plan) e164(dialled string) (number string, whole bool) {
	digits, plus := strings.CutPrefix(bare(dialled), "+")
	if len(digits) < minDigits && (plus || p.area == "") || !allDigits(digits) || p.isService(digits) {
		return "", false
	}
	american, whole := p.country == northAmerica, true
	switch {
	case plus:
	case strings.HasPrefix(digits, p.international):
		digits = digits[len(p.international):]
	case p.national != "" && strings.HasPrefix(digits, p.national):
		digits = digits[len(p.national):]
		digits, whole = p.country+digits, !american || len(digits) == americanDigits
	case p.area != "" && minLocalDigits <= len(digits) && len(digits) <= maxLocalDigits:
		digits, whole = p.country+p.area+digits, !american || len(p.area+digits) == americanDigits
	case american && len(digits) > americanDigits: // It may be a number abroad, or one behind a 9 for an outside line.
		whole = false
	case american:
		digits, whole = p.country+digits, len(digits) == americanDigits
	default:
		digits, whole = p.country+digits, p.national == "" || len(digits) > maxLocalDigits
	}
	return "+" + digits, whole && len(digits) >= minDigits && digits[0] != '0' && len(digits) <= maxDigits
}

// misreads reports whether a number of the plan's country has, after the country code, what is a prefix there. No
// subscriber has such a number, and a carrier would dial another: +1 011 33 goes to France, and +1 1 900 to a premium line.
func (p plan) misreads(number string) bool {
	rest, home := strings.CutPrefix(number, "+"+p.country)
	switch {
	case !home:
		return false
	case p.country == northAmerica:
		return americanPrefix.MatchString(rest)
	}
	return strings.HasPrefix(p.national+rest, p.international) || p.national == "0" && strings.HasPrefix(rest, "0")
}

var (
	americanPrefix = regexp.MustCompile(`^[01]`)
	needsItsOne    = regexp.MustCompile(`^\+1(?:\d11|\d{11})`)
)

// misreadBy reports whether a trunk's carrier would dial another number than this. One that is sent without its country code
// may also stop at a service's three digits, such as 911, or be long enough to pass for one abroad.
func misreadBy(trunk directory.Trunk, number string) bool {
	p := planOf(trunk.CountryCode, "", "")
	return p.misreads(number) ||
		trunk.NumberFormat == "national" && (p.country == northAmerica && needsItsOne.MatchString(number) || countryOf(p.country).takesForAbroad(number))
}

// costly lists the prefixes that are barred even inside the tenant's own country code: premium rates, and
// the parts of the North American plan that are billed as international.
var costly = strings.Fields(`
	+1900 +1976
	+1242 +1246 +1264 +1268 +1284 +1345 +1441 +1473 +1649 +1658 +1664 +1721 +1758 +1767 +1784 +1809 +1829 +1849
	+1868 +1869 +1876
	+3190 +3290 +3389 +34803 +34806 +34807 +3490 +3989 +4190 +439 +449 +4487 +4470 +44118
	+49900 +49137 +49118 +35315 +6119 +64900`)

// ordinary matches the numbers that only begin like costly ones: those of Reading and Dublin, and Spain's free ones.
// It also has the cheap service lines of Britain and France, which libphonenumber calls premium.
var ordinary = regexp.MustCompile(`^\+(?:44118\d{7}|35315\d{6}|34900\d{6}|4484\d{8}|338[12]\d{7})$`)

func barred(tenant directory.Tenant, number string) bool {
	starts := func(prefix string) bool { return strings.HasPrefix(number, prefix) }
	if !starts("+") || slices.ContainsFunc(tenant.Allow, starts) {
		return false
	}
	home := "+" + cmp.Or(tenant.CountryCode, northAmerica)
	switch {
	case !starts(home):
		return true
	case ordinary.MatchString(number):
		return false
	case slices.ContainsFunc(costly, starts):
		return true
	}
	return isPremium(number)
}

// premiumRates has the last answers of isPremium. A call is routed several times before it begins, and the library takes 20 µs.
var premiumRates, _ = lru.New[string, bool](1 << 12) // It fails only without a size.

func isPremium(number string) bool {
	premium, known := premiumRates.Get(number)
	if !known {
		parsed, err := phonenumbers.Parse(number, "")
		premium = err == nil && phonenumbers.GetNumberType(parsed) == phonenumbers.PREMIUM_RATE
		if len(number) <= len("+")+maxDigits {
			premiumRates.Add(strings.Clone(number), premium) // It may lie in a message.
		}
	}
	return premium
}
