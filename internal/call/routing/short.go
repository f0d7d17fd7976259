package routing

import (
	"regexp"
	"strconv"
	"strings"

	"github.com/nyaruka/phonenumbers"
)

// A short number, such as 988 or 116117, has no form in E.164 (RFC 3966 §5.1.5), and goes to a carrier as it was dialled.

// helpline matches, after a country code, the short numbers that the law keeps free for people in need: the crisis line
// of North America, and Europe's 116 range.
var helpline = regexp.MustCompile(`^(?:1 988|[34]\d+ 116\d{3})$`)

func isShort(digits string) bool { return len(digits) < minDigits && allDigits(digits) }

func (p plan) isHelpline(digits string) bool { return helpline.MatchString(p.country + " " + digits) }

// isService reports whether digits that are long enough for a local number are a short one all the same. The tables also
// have codes for text messages, which may be local numbers too, but those do not begin with 1.
func (p plan) isService(digits string) bool {
	if !isShort(digits) || !strings.HasPrefix(digits, "1") {
		return false
	}
	country, _ := strconv.ParseInt(p.country, 10, 32) // Both are a few digits.
	number, _ := strconv.ParseUint(digits, 10, 64)
	return p.isHelpline(digits) || phonenumbers.IsValidShortNumber(&phonenumbers.PhoneNumber{CountryCode: new(int32(country)), NationalNumber: &number}) ||
		fitOf("+"+p.country+p.area+digits) != assigned
}

// short routes a short number by a route without a plus. A helpline needs none, and then leaves as calls to its country do.
func (r router) short(tenant string, p plan, digits string) Target {
	route, routed := r.dir.Route(tenant, digits)
	if !routed && p.isHelpline(digits) {
		route, routed = r.dir.Route(tenant, "+"+p.country)
	}
	if !routed {
		return Refuse(NotFound)
	}
	return r.outside(tenant, digits, route)
}

// hasOwnRoute reports whether a route names the whole of a short number, which then is no local one.
func (r router) hasOwnRoute(tenant, digits string) bool {
	route, _ := r.dir.Route(tenant, digits)
	return route.Prefix == digits
}
