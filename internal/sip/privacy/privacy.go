// Package privacy reads what a caller has asked to keep from the person called.
package privacy

import (
	"regexp"
	"slices"
	"strings"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/sip"
)

// Wish is what must not be shown.
type Wish struct {
	Number, Name bool
	// History covers those who forwarded the call (RFC 7044 §10.1).
	History bool
}

// Asked returns all that a request asks for, in any of the ways in use. Where two disagree, the stricter holds.
func Asked(req *sipgo.Request) (wish Wish) {
	// RFC 3323 §4.2 and RFC 3325 §9.3. "session" is met by relaying the audio.
	for _, value := range tokens(req, "Privacy") {
		switch value {
		case "id", "user", "header":
			wish.Number, wish.Name = true, true
			wish.History = wish.History || value == "header"
		case "history":
			wish.History = true
		}
	}
	// The draft that came before RFC 3325, which many gateways and phones still follow.
	levels := tokens(req, "Anonymity")
	for _, value := range append(sip.Values(req, "Remote-Party-ID"), sip.Values(req, "RPID-Privacy")...) {
		for _, party := range sip.Items(value) {
			if roles := values(party, "party"); len(roles) == 0 || slices.Contains(roles, "calling") {
				levels = append(levels, values(party, "privacy")...)
			}
		}
	}
	for _, level := range levels {
		number, name := hides(level)
		wish.Number, wish.Name = wish.Number || number, wish.Name || name
	}
	if from := req.From(); Anonymous(from.Address) || strings.EqualFold(from.DisplayName, "anonymous") {
		wish.Number, wish.Name = true, true
	}
	return wish
}

// Anonymous reports whether a URI stands in for a hidden one (RFC 3323 §4.1.1.3).
func Anonymous(uri sipgo.Uri) bool {
	return strings.EqualFold(uri.Host, "anonymous.invalid") ||
		slices.Contains([]string{"anonymous", "restricted", "withheld"}, strings.ToLower(sip.User(uri)))
}

// Claimed returns who a request says that it is from. A phone that hides its From names itself in another header.
func Claimed(req *sipgo.Request) sipgo.Uri {
	from := req.From().Address
	if !Anonymous(from) {
		return from
	}
	for _, name := range []string{"P-Preferred-Identity", "P-Asserted-Identity", "Remote-Party-ID"} {
		if uri, found := sip.Address(req, name); found && uri.Scheme != "tel" {
			return uri
		}
	}
	return from
}

// Hidden reports whether the value of a Diversion header asks that its number or name be hidden (RFC 5806 §4).
func Hidden(diversion string) bool {
	return slices.ContainsFunc(values(diversion, "privacy"), func(level string) bool {
		number, name := hides(level)
		return number || name
	})
}

var privacyParameter = regexp.MustCompile(`(?i)\s*;\s*privacy\s*=\s*("[^"]*"|[^;]*)`)

// Hide returns the value of a Diversion header that asks for all to be hidden, whatever it asked before.
func Hide(diversion string) string {
	end := strings.LastIndexByte(diversion, '>') + 1
	return diversion[:end] + privacyParameter.ReplaceAllString(diversion[end:], "") + ";privacy=full"
}

func hides(level string) (number, name bool) {
	level = strings.TrimSuffix(strings.TrimSpace(level), "-network")
	return level == "full" || level == "uri", level == "full" || level == "name"
}

func tokens(req *sipgo.Request, name string) []string {
	return strings.FieldsFunc(strings.ToLower(strings.Join(sip.Values(req, name), ";")), func(c rune) bool {
		return strings.ContainsRune(";, \t", c)
	})
}

var parameters = regexp.MustCompile(`(?:^|;)\s*([\w-]+)\s*=\s*"?([^;"]*)`)

// values reads a parameter among those that follow an address, in lower case and as often as it is there.
func values(value, name string) (found []string) {
	value = strings.ToLower(value[strings.LastIndexByte(value, '>')+1:])
	for _, match := range parameters.FindAllStringSubmatch(value, -1) {
		if match[1] == name {
			for item := range strings.SplitSeq(match[2], ",") {
				found = append(found, strings.TrimSpace(item))
			}
		}
	}
	return found
}
