package directory

import (
	"cmp"
	"fmt"
	"net/netip"
	"regexp"
	"strings"

	"stayline/internal/base/limit"
)

const maxNumberLength = 16 // A plus and E.164's 15 digits.

// form is what a field may hold. Nothing that reaches a SIP header can hold a line break or an unquoted delimiter.
type form struct {
	pattern *regexp.Regexp
	wanted  string
	secret  bool
}

func newForm(pattern, wanted string) form {
	return form{pattern: regexp.MustCompile(`^(?:` + pattern + `)$`), wanted: wanted}
}

func secretForm(pattern, wanted string) form {
	f := newForm(pattern, wanted)
	f.secret = true
	return f
}

const maxFieldLength = 255

func (f form) fits(value string) bool {
	return len(value) <= maxFieldLength && f.pattern.MatchString(value)
}

var (
	text         = newForm(`[^\p{Cc}\x{FFFD}]+`, "one line of UTF-8 text, up to 255 bytes")
	label        = newForm(`[^\p{Cc}\x{FFFD}/ ](?:[^\p{Cc}\x{FFFD}/]*[^\p{Cc}\x{FFFD}/ ])?`, "a name without a slash or a line break")
	trunkName    = newForm(`[A-Za-z0-9][\w.-]*`, "letters, digits, dots and dashes")
	hostName     = newForm(`[A-Za-z0-9][\w.-]*`, "a DNS name or an IPv4 address, such as acme.example.com")
	hostPort     = newForm(`(?:[A-Za-z0-9][\w.-]*|\[[\dA-Fa-f:.]+\])(?::(?:[1-9]\d{0,3}|[1-5]\d{4}|6[0-4]\d{3}|65[0-4]\d\d|655[0-2]\d|6553[0-5]))?`, "a DNS name, an IPv4 address or an IPv6 one in brackets, with or without a port")
	extension    = newForm(`[\w*+][\w.*+-]*`, "digits or letters, such as 100")
	quotable     = newForm(`[^\p{Cc}\x{FFFD}"\\]+`, "one line of text without quotes or backslashes")
	e164         = newForm(`\+[1-9]\d{2,14}`, "a number in E.164 form with its plus, such as +12025550100")
	numberPrefix = newForm(`\+\d{0,15}`, "a plus and the first digits of a number, such as +1")
	routePrefix  = newForm(`\+\d{0,15}|\d{1,6}`, "a plus and the first digits of a number, such as +1, or the first digits of a short number, such as 988")
	dialled      = newForm(`\+?\d{1,15}`, "digits")
	digits       = newForm(`\d{1,5}`, "up to five digits")
	areaCode     = newForm(`[1-9]\d{0,4}`, "up to five digits, without the national prefix")
	transport    = newForm(`udp|tcp|tls`, "udp, tcp or tls")
	numberFormat = newForm(`\+e164|e164|national`, "+e164, e164 or national")
	trunkTarget  = newForm(`trunk:[\w.-]+/[\w.*+-]+`, "written as trunk:NAME/NUMBER")
	sipTarget    = newForm(`sips?:(?:[\w.!~*'()&=+$%-]+@)?[A-Za-z0-9][\w.-]*(?::\d{1,5})?(?:;[\w.=%+-]+)*`, "a SIP URI, such as sip:voicemail@example.com")
	password     = secretForm(`[^\p{Cc}\x{FFFD}]+`, text.wanted)
	md5Hash      = secretForm(`[[:xdigit:]]{32}`, "32 hexadecimal digits")
	sha256Hash   = secretForm(`[[:xdigit:]]{64}`, "64 hexadecimal digits")
)

func (e *edit) match(at place, field, value string, f form) {
	name, _, _ := strings.Cut(field, ".")
	switch {
	case f.fits(value):
	case value == "":
		e.fail(at, field, "%s is missing; it must be %s", name, f.wanted)
	case f.secret:
		e.fail(at, field, "%s must be %s", name, f.wanted)
	default:
		e.fail(at, field, "%s %.80q must be %s", name, value, f.wanted)
	}
}

func (e *edit) optional(at place, field, value string, f form) {
	if value != "" {
		e.match(at, field, value, f)
	}
}

func (e *edit) within(at place, field string, value, most int) {
	if value < 0 || value > most {
		e.fail(at, field, "%s must be between 0 and %d", field, most)
	}
}

// positive takes 0 for a limit that was left out.
func (e *edit) positive(at place, field string, value limit.Positive, most int) {
	if value < 0 || int(value) > most {
		e.fail(at, field, "%s must be between 1 and %d", field, most)
	}
}

const (
	maxRingSeconds  = 600
	maxCallSeconds  = 7 * 24 * 3600
	maxCount        = 1_000_000
	maxGroupMembers = 100
	maxListLength   = 1000
)

func (e *edit) checkTenant(at place, t Tenant) {
	e.match(at, "name", t.Name, label)
	e.match(at, "domain", t.Domain, hostName)
	e.optional(at, "caller_id", t.CallerID, e164)
	e.optional(at, "country_code", t.CountryCode, digits)
	e.optional(at, "national_prefix", t.NationalPrefix, digits)
	e.optional(at, "international_prefix", t.InternationalPrefix, digits)
	e.optional(at, "area_code", t.AreaCode, areaCode)
	if cmp.Or(t.CountryCode, "1") == "1" && t.AreaCode != "" && len(t.AreaCode) != 3 {
		e.fail(at, "area_code", "area_code must have three digits in North America")
	}
	e.within(at, "max_calls", t.Lines(), maxCount)
	e.positive(at, "max_call_s", t.MaxCallSeconds, maxCallSeconds)
	e.positive(at, "storage_mb", t.StorageMB, maxCount)
	e.positive(at, "message_days", t.MessageDays, maxMessageDays)
	e.checkEmergencySettings(at, t)
	e.checkRecordingSettings(at, t)
	e.checkWebhooks(at, t)
	for i, allowed := range bounded(e, at, "allow", t.Allow, 0, maxListLength) {
		e.match(at, fmt.Sprint("allow.", i), allowed, numberPrefix)
	}
}

func (e *edit) listed(at place, field string, length, least, most int) {
	if length < least || length > most {
		e.oversized = e.oversized || length > most
		e.fail(at, field, "%s must list between %d and %d items", field, least, most)
	}
}

// bounded returns a list to check, or none if its length is refused.
func bounded[T any](e *edit, at place, field string, items []T, least, most int) []T {
	if e.listed(at, field, len(items), least, most); len(items) > most {
		return nil
	}
	return items
}

func (e *edit) checkPhone(at place, tenant Tenant, p Phone) {
	e.match(at, "extension", p.Extension, extension)
	e.optional(at, "name", p.Name, text)
	e.optional(at, "auth_user", p.AuthUser, quotable)
	e.optional(at, "realm", p.Realm, quotable)
	e.optional(at, "password", p.Password, password)
	e.optional(at, "ha1", p.HA1, md5Hash)
	e.optional(at, "ha1_sha256", p.HA1SHA256, sha256Hash)
	e.optional(at, "caller_id", p.CallerID, e164)
	e.optional(at, "emergency_caller_id", p.EmergencyCallerID, e164)
	e.optional(at, "location", p.Location, locationURI)
	e.positive(at, "ring_s", p.RingSeconds, maxRingSeconds)
	e.checkRecording(at, p.Record)
	for field, to := range p.destinations() {
		e.needsDestination(at, field, tenant.Name, to)
	}
	e.noteForwards(at, tenant.Name, p)
	e.unshared(at, Ref{KindPhone, tenant.Name, p.Extension})
}

func (e *edit) checkTrunk(at place, t Trunk) {
	e.match(at, "name", t.Name, trunkName)
	e.match(at, "host", t.Host, hostPort)
	e.optional(at, "transport", t.Transport, transport)
	e.optional(at, "domain", t.Domain, hostPort)
	e.optional(at, "username", t.Username, quotable)
	e.optional(at, "password", t.Password, password)
	e.optional(at, "number_format", t.NumberFormat, numberFormat)
	e.optional(at, "country_code", t.CountryCode, digits)
	e.within(at, "register_s", t.RegisterSeconds, maxCallSeconds)
	e.within(at, "max_calls", t.Lines(), maxCount)
	e.positive(at, "reinvites_per_s", t.ReinvitesPerSecond, maxCount)
	if t.MaxProbedCalls != nil {
		e.within(at, "max_probed_calls", *t.MaxProbedCalls, maxCount)
	}
	e.checkTrunkRole(at, t)
	e.checkAdaptation(at, t)
	if t.Register && t.Username == "" {
		e.fail(at, "register", "a trunk that registers needs a username")
	}
	if !bracketsHoldIPv6(t.Host) {
		e.fail(at, "host", "host %q must have an IPv6 address between its brackets", t.Host)
	}
	if ip, _ := netip.ParseAddr(t.Address); t.Pinned() && (!ip.IsValid() || ip.Is4In6() || ip.Zone() != "") {
		e.fail(at, "address", "address %q must be one of the cluster's service addresses, or any", t.Address)
	}
	if t.Address == AnyAddress && (t.Register || t.Transport != "" && t.Transport != "udp") {
		e.fail(at, "address", "address any is for a trunk on UDP that does not register")
	}
	for i, source := range bounded(e, at, "sources", t.Sources, 0, maxListLength) {
		if !narrow(source) {
			e.fail(at, fmt.Sprint("sources.", i), "source %s must be an IPv4 network no wider than /8 or an IPv6 one no wider than /28, or strangers could pose as the carrier", source)
		}
	}
}
