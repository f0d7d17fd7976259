package routing

import (
	"strings"

	"stayline/internal/provision/directory"
	"stayline/internal/sip/lamps"
)

const (
	// PickupCode is dialled to answer a call that rings elsewhere.
	PickupCode = "*8"
	// showCode is dialled in North America to show a number that is usually hidden.
	showCode = "*82"
)

var (
	pickupCodes = [...]string{lamps.PickupCode, PickupCode}
	// withholdingCodes hide a caller's number for one call: *67 in North America, #31# elsewhere.
	withholdingCodes = [...]string{"*67", "#31#"}
)

// Meaning is all that a phone asks for by what it dials.
type Meaning struct {
	Target Target
	// Number is what was dialled, without the code that sets Withheld.
	Number   string
	Withheld bool
	// PicksUp asks for the call that rings the extension Ringing, or any if that is empty. Target is then a refusal, or an
	// emergency service that the same digits may mean.
	PicksUp bool
	Ringing string
	// Code is set in place of all that. Target is then a refusal.
	Code Code
}

// Read returns what a phone means. An extension wins over a code.
func Read(dir directory.Directory, tenant, dialled string) Meaning {
	dialled = visible(dialled)
	m := Meaning{Target: Dial(dir, tenant, dialled), Number: dialled}
	if m.Target.Kind != Refusal && !m.Target.Emergency {
		return m
	}
	if code := (router{dir: dir}).codeIn(tenant, dialled, m.Target.Emergency); code.Kind != NoCode {
		return Meaning{Target: Refuse(NotFound), Number: dialled, Code: code}
	}
	for _, code := range pickupCodes {
		if extension, found := strings.CutPrefix(dialled, code); found {
			_, exists := router{dir: dir}.extension(tenant, extension)
			m.PicksUp, m.Ringing = exists || !m.Target.Emergency, extension
		}
	}
	for _, code := range withholdingCodes {
		if number, found := strings.CutPrefix(dialled, code); found && !m.Target.Emergency {
			return Meaning{Target: Dial(dir, tenant, number), Number: number, Withheld: true}
		}
	}
	return m
}

// onlyPicksUp reports whether the pickup code was dialled before an extension, as in *84911, and can be no other code.
func (r router) onlyPicksUp(tenant string, p plan, dialled string) bool {
	extension, found := strings.CutPrefix(dialled, PickupCode)
	_, exists := r.extension(tenant, extension)
	return found && exists && (p.country != northAmerica || !strings.HasPrefix(dialled, showCode))
}
