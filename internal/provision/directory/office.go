package directory

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"stayline/internal/provision/hours"
)

// Hours sends the calls of a number or a ring group to Closed, outside the Open periods and on Holidays.
type Hours struct {
	TimeZone string      `yaml:"time_zone" json:"time_zone" doc:"Such as America/Chicago."`
	Open     []string    `yaml:"open" json:"open" doc:"Such as mon-fri 09:00-17:30."`
	Holidays []string    `yaml:"holidays,omitempty" json:"holidays,omitempty" doc:"Such as 2027-04-02, 12-25 or 12-24..01-02."`
	Closed   Destination `yaml:"closed" json:"closed"`
}

// IsClosed is false for no Hours.
func (h *Hours) IsClosed(now time.Time) bool {
	return h != nil && !hours.Open(now, h.TimeZone, h.Open, h.Holidays)
}

// with adds the destination of the closed hours to a thing's others.
func (h *Hours) with(destinations map[string]Destination) map[string]Destination {
	if h != nil {
		destinations["hours.closed"] = h.Closed
	}
	return destinations
}

func (n NumberRow) destinations() map[string]Destination {
	return n.Hours.with(map[string]Destination{"destination": n.Destination})
}

// In returns the number with its tenant.
func (n Number) In(tenant string) NumberRow {
	return NumberRow{tenant, n.Number, n.Destination, n.Name, n.Hours, n.Record}
}

// Bare returns the number without its tenant.
func (n NumberRow) Bare() Number { return Number{n.Number, n.Destination, n.Name, n.Hours, n.Record} }

// IsFeatureServer tells a server for voicemail, menus or queues from a carrier.
func (t *Trunk) IsFeatureServer() bool { return len(t.Serves) > 0 }

// Admits reports whether a tenant's calls may use the trunk.
func (t *Trunk) Admits(tenant string) bool {
	return !t.IsFeatureServer() || slices.Contains(t.Serves, tenant)
}

// RequiresEncryption reports whether a phone may use only TLS and SRTP.
func RequiresEncryption(tenant Tenant, phone Phone) bool {
	return tenant.RequireEncryption || phone.RequireEncryption
}

const (
	maxPeriods = 50
	maxDesks   = 10
	maxServed  = 100_000
)

var locationURI = newForm(`(?:https?|sips?|pres):[\w.:/@?&=%+~#;-]+`, "an HTTPS or SIP URI at which the carrier finds the location")

func (e *edit) checkHours(at place, h *Hours) {
	if h == nil {
		return
	}
	must := func(field, text string, err error) {
		if err != nil {
			e.fail(at, field, "%s %.80q must be %v", strings.TrimRight(field, ".0123456789"), text, err)
		}
	}
	_, err := hours.Zone(h.TimeZone)
	if err == nil && !hours.Portable(h.TimeZone) && !e.restored {
		err = errors.New(`a time zone that is the same on every server, such as "America/Chicago"`)
	}
	must("hours.time_zone", h.TimeZone, err)
	for i, text := range bounded(e, at, "hours.open", h.Open, 1, maxPeriods) {
		err := fmt.Errorf("at most %d bytes", hours.MaxPeriodBytes)
		if len(text) <= hours.MaxPeriodBytes || e.restored {
			_, err = hours.ParsePeriod(text)
		}
		must(fmt.Sprint("hours.open.", i), text, err)
	}
	for i, text := range bounded(e, at, "hours.holidays", h.Holidays, 0, maxListLength) {
		must(fmt.Sprint("hours.holidays.", i), text, hours.CheckHoliday(text))
	}
}

func (e *edit) checkEmergencySettings(at place, t Tenant) {
	e.optional(at, "location", t.Location, locationURI)
	for i, desk := range bounded(e, at, "emergency_notify", t.EmergencyNotify, 0, maxDesks) {
		e.match(at, fmt.Sprint("emergency_notify.", i), desk, extension)
		e.needs(at, fmt.Sprint("emergency_notify.", i), Ref{KindPhone, t.Name, desk})
	}
}

var calledNumberForm = newForm(`request-uri|to|p-called-party-id`, "request-uri, to or p-called-party-id")

func (e *edit) checkTrunkRole(at place, t Trunk) {
	if t.RequireEncryption && t.Transport != "tls" {
		e.fail(at, "require_encryption", "a trunk that requires encryption needs transport: tls")
	}
	e.optional(at, "called_number", string(t.CalledNumber), calledNumberForm)
	if t.IsFeatureServer() && (t.Sign || t.Verify || t.CalledNumber != "") {
		e.fail(at, "serves", "sign, verify and called_number are for carriers; remove them from this feature server")
	}
	for i, tenant := range bounded(e, at, "serves", t.Serves, 0, maxServed) {
		e.needs(at, fmt.Sprint("serves.", i), Ref{Kind: KindTenant, Name: tenant})
	}
}

// misuse says why a thing of a tenant, or of none, must not name a trunk, or returns "".
func (s *Snapshot) misuse(user Kind, tenant string, target Ref) string {
	if target.Kind != KindTrunk {
		return ""
	}
	switch trunk, _ := s.Trunk(target.Name); {
	case !trunk.IsFeatureServer():
		return ""
	case user == KindRoute || user == KindEmergency:
		return fmt.Sprintf("%s is a feature server, and carries no outside calls", target)
	case !trunk.Admits(tenant):
		return fmt.Sprintf("%s is a feature server that does not serve tenant %s; add it to serves", target, tenant)
	}
	return ""
}
