package routing

import (
	"slices"
	"strings"

	"github.com/nyaruka/phonenumbers"

	"stayline/internal/provision/directory"
)

// fit is how well a number in E.164 suits its country's numbering plan.
type fit uint8

const (
	impossible fit = iota
	possible       // It has the right length. Its range may be newer than our tables.
	assigned
)

func fitOf(number string) fit {
	switch parsed, err := phonenumbers.Parse(number, ""); {
	case err != nil || phonenumbers.Format(parsed, phonenumbers.E164) != number: // Parse drops a prefix after the country code.
		return impossible
	case phonenumbers.IsPossibleNumberWithReason(parsed) != phonenumbers.IS_POSSIBLE:
		return impossible
	case phonenumbers.IsValidNumber(parsed):
		return assigned
	}
	return possible
}

// FromTrunk returns a caller's number that a carrier wrote, in E.164. One that departs from the trunk's format is read
// another way only if that leaves no doubt of its country. Anything else is returned as it came.
func FromTrunk(trunk directory.Trunk, written string) string {
	p, digits := planOf(trunk.CountryCode, "", ""), bare(written)
	if number, exact := inNationalFormat(trunk, digits); exact {
		return number
	}
	national, whole := p.e164(digits)
	if whole && national == digits {
		return digits
	}
	if !allDigits(digits) || len(digits) < minDigits {
		return written
	}
	global, asNational := "+"+digits, impossible
	if whole && !p.misreads(national) {
		asNational = fitOf(national)
	}
	// Where nearly any digits are a national number, as in Germany, that alone shows nothing.
	meantNational := trunk.NumberFormat == "national" || p.looksNational(digits)
	switch asGlobal := fitOf(global); {
	case asGlobal > asNational && strings.HasPrefix(digits, p.country):
		return global
	case trunk.NumberFormat == "national" && asNational != impossible && p.looksNational(digits):
		return national
	case asGlobal >= max(asNational, possible) && (trunk.NumberFormat == "e164" || strings.HasPrefix(digits, p.country)):
		return global
	case asGlobal != impossible && trunk.NumberFormat == "e164" && !meantNational:
		return global
	case asGlobal == assigned && asNational == impossible && len(digits) > maxLocalDigits:
		return global
	case asNational == assigned && asGlobal != assigned && meantNational && (trunk.CountryCode != "" || strings.HasPrefix(digits, p.international)):
		return national
	}
	return written
}

// inNationalFormat reads what a trunk with that format has written just as its country does.
func inNationalFormat(trunk directory.Trunk, digits string) (number string, exact bool) {
	if trunk.NumberFormat != "national" {
		return "", false
	}
	return countryOf(trunk.CountryCode).read(digits)
}

// looksNational reports whether digits begin with a prefix, where the plan needs one.
func (p plan) looksNational(digits string) bool {
	return p.country == northAmerica || strings.HasPrefix(digits, p.national)
}

// calledNumbers lists the ways to read a called number, the trunk's own first. Only one of our numbers counts, so nothing is guessed.
func calledNumbers(trunk directory.Trunk, written string) [2]string {
	national, _ := planOf(trunk.CountryCode, "", "").e164(written)
	if number, exact := inNationalFormat(trunk, bare(written)); exact {
		national = number
	}
	if trunk.NumberFormat == "national" {
		return [...]string{national, "+" + bare(written)}
	}
	return [...]string{"+" + bare(written), national}
}

// Names reports whether what a carrier wrote is the given number of ours.
func Names(trunk directory.Trunk, written, number string) bool {
	readings := calledNumbers(trunk, written)
	return slices.Contains(readings[:], number)
}

// ForTrunk returns a number as the carrier writes it. Anything but an E.164 number stays as it is.
func ForTrunk(trunk directory.Trunk, number string) string {
	switch digits, public := strings.CutPrefix(number, "+"); {
	case public && trunk.NumberFormat == "e164":
		return digits
	case public && trunk.NumberFormat == "national":
		return countryOf(trunk.CountryCode).write(number)
	}
	return number
}
