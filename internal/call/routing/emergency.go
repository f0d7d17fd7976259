package routing

import (
	"cmp"
	"regexp"
	"strings"
	"time"

	"stayline/internal/provision/directory"
)

// habit matches what people dial before any outside number: a code for their caller ID, and digits for an outside line, in either order.
var habit = regexp.MustCompile(`^(?:(?:\*\d\d#?|#\d\d#)?[089]{0,2}|[089]{1,2}(?:\*\d\d#?|#\d\d#))$`)

// maxEmergencyDigits keeps ordinary numbers from costing any lookups.
const maxEmergencyDigits = 6

// Shed is how much of the caller's location an emergency call leaves out, for a host that has refused more.
type Shed uint8

// Each leaves out more than the one before.
const (
	ShedNothing Shed = iota
	ShedDocument
	ShedAll
)

// IsEmergency reports whether a target rings an emergency number at once, even through groups and forwards. It follows each
// destination once, so it is cheap enough for a server in overload.
func IsEmergency(dir directory.Directory, first Target, now time.Time) bool {
	targets, followed := []Target{first}, map[[2]string]bool{}
	for i := 0; i < len(targets); i++ {
		target := targets[i].At(now)
		if target.Emergency {
			return true
		}
		for n, member := range target.Members {
			if target.InOrder && n > 0 {
				break
			}
			if name := [2]string{target.Tenant, string(member)}; !followed[name] {
				followed[name], targets = true, append(targets, Follow(dir, target.Tenant, member))
			}
		}
	}
	return false
}

func emergencyTarget(tenant string, emergency directory.Emergency) Target {
	return Target{Kind: Trunks, Tenant: tenant, Name: emergency.Number, Trunks: emergency.Trunks, Emergency: true}
}

// prefixedEmergency finds an emergency number behind a habit, the plan's prefixes, or both: 9911, 1911, 9+1911.
func (p plan) prefixedEmergency(dir directory.Directory, dialled string) (directory.Emergency, bool) {
	dialled = strings.TrimSuffix(strings.ReplaceAll(dialled, ",", ""), "#")
	for i := max(0, len(dialled)-maxEmergencyDigits); i < len(dialled); i++ {
		for _, prefix := range [...]string{"", p.national, "+", "+" + p.country, p.international + p.country} {
			if before, cut := strings.CutSuffix(dialled[:i], prefix); cut && len(before) <= len("#31#99") && habit.MatchString(before) {
				if emergency, ok := dir.Emergency(dialled[i:]); ok {
					return emergency, true
				}
			}
		}
	}
	return directory.Emergency{}, false
}

// emergencyIdentity is never withheld, and is a number that can be called back if there is any.
func emergencyIdentity(dir directory.Directory, party Party, phone directory.Phone, payer string) Identity {
	number := party.Number
	if !strings.HasPrefix(number, "+") {
		number = cmp.Or(dir.Callback(party.Tenant, cmp.Or(party.Extension, number)), dir.Callback(payer, ""), number, unmistakable(party.Extension))
	}
	return Identity{Number: cmp.Or(number, Anonymous), Name: cmp.Or(phone.Name, party.Name), Asserted: number}
}
