package routing

import (
	"cmp"
	"regexp"
	"slices"
	"strings"
	"time"

	"stayline/internal/provision/directory"
)

// habit matches what people dial before any outside number: a code for their caller ID, and digits for an outside line, in either order.
var habit = regexp.MustCompile(`^(?:(?:\*\d\d#?|#\d\d#)?[089]{0,2}|[089]{1,2}(?:\*\d\d#?|#\d\d#))$`)

// callerIDCodes has, by country code, those for the caller ID that are digits alone. With any other prefix they would make real numbers.
var callerIDCodes = map[string][]string{
	"33": {"3651"}, "34": {"067"}, "44": {"141", "1470"}, "61": {"1831", "1832"}, "81": {"184", "186"}, "353": {"141", "142"},
}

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

// MayReachEmergency reports whether a call to a target could come to an emergency number although nobody asks for that: at any
// hour, and whoever fails to answer on the way. Whatever chooses a destination for somebody else asks here.
func MayReachEmergency(dir directory.Directory, first Target) bool {
	return MayReach(dir, first, func(t Target) bool { return t.Emergency })
}

// MayReach is the same for any kind of target.
func MayReach(dir directory.Directory, first Target, sought func(Target) bool) bool {
	type way struct {
		tenant  string
		to      directory.Destination
		grouped bool
	}
	var ways []way
	followed := map[way]bool{}
	for target, grouped := first, false; !sought(target); ways = ways[1:] {
		follow := func(grouped bool, all ...directory.Destination) {
			for _, to := range all {
				if next := (way{target.Tenant, to, grouped}); to != "" && !followed[next] {
					followed[next], ways = true, append(ways, next)
				}
			}
		}
		follow(grouped || target.Kind == Group, target.Members...)
		if follow(false, target.unasked(dir)); !grouped {
			follow(false, target.diversions(dir)...)
		}
		if len(ways) == 0 {
			return false
		}
		target, grouped = Follow(dir, ways[0].tenant, ways[0].to), ways[0].grouped
	}
	return true
}

// unasked returns where a menu or a queue sends a caller who presses no key, if anywhere.
func (t Target) unasked(dir directory.Directory) directory.Destination {
	switch t.Kind {
	case Menu:
		menu, _ := dir.Menu(t.Tenant, t.Name)
		return menu.NoInput
	case Queue:
		queue, _ := dir.Queue(t.Tenant, t.Name)
		return queue.Overflow
	default:
		return ""
	}
}

// diversions lists where a target that is no group's member sends a call when it is closed or fails. Any may be empty.
func (t Target) diversions(dir directory.Directory) (all []directory.Destination) {
	for _, hours := range [...]*directory.Hours{t.numberHours, t.groupHours} {
		if hours != nil {
			all = append(all, hours.Closed)
		}
	}
	for _, failure := range [...]Failure{Busy, NoAnswer, Unreachable} {
		to, _ := Fallback(dir, t, failure)
		all = append(all, to)
	}
	return all
}

func emergencyTarget(tenant string, emergency directory.Emergency) Target {
	return Target{Kind: Trunks, Tenant: tenant, Name: emergency.Number, Trunks: emergency.Trunks, Emergency: true}
}

// prefixedEmergency finds an emergency number behind a habit, the plan's prefixes, or both: 9911, 1911, 9+1911.
func (p plan) prefixedEmergency(dir directory.Directory, tenant, dialled string) (directory.Emergency, bool) {
	dialled = strings.TrimSuffix(strings.ReplaceAll(dialled, ",", ""), "#")
	for i := max(0, len(dialled)-maxEmergencyDigits); i < len(dialled); i++ {
		coded := slices.Contains(callerIDCodes[p.country], dialled[:i])
		for _, prefix := range [...]string{"", p.national, "+", "+" + p.country, p.international + p.country} {
			if before, cut := strings.CutSuffix(dialled[:i], prefix); coded || cut && len(before) <= len("#31#99") && habit.MatchString(before) {
				if emergency, ok := dir.Emergency(tenant, dialled[i:]); ok {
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
