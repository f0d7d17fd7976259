package privacy

import (
	"encoding/hex"
	"regexp"
	"slices"
	"strings"
	"unicode"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/sip"
)

const (
	// subscriberDigits is how many of a number's last digits stay the same, however it is written.
	subscriberDigits = 7
	// shortestSecret keeps a short extension or an initial from matching any text.
	shortestSecret = 4
)

var (
	anyAddress    = regexp.MustCompile(`(?i)\b(sips?|tel):`)
	anyNumber     = regexp.MustCompile(`\d{7}`)
	hiddenHistory = regexp.MustCompile(`(?i)[?&]privacy=history`) // RFC 7044 §10.1.1.
)

// Secrets are what a request's other headers must not show of the parties that it hides.
type Secrets struct {
	// AnyNumber hides whatever is long enough to be a phone number.
	AnyNumber bool
	// addresses says that somebody is hidden, and any address may be that party's.
	addresses bool
	texts     []string
}

// SecretsOf returns those of a request. Its caller may be withheld although the request does not say so.
func SecretsOf(req *sipgo.Request, withheld bool) (s Secrets) {
	wish := Asked(req)
	wish.Number, wish.Name = wish.Number || withheld, wish.Name || withheld
	s.addresses = wish.Number || wish.Name || wish.History
	for _, header := range []string{"From", "P-Asserted-Identity", "P-Preferred-Identity", "Remote-Party-ID", "Diversion"} {
		for _, item := range sip.Items(strings.Join(sip.Values(req, header), ",")) {
			name, uri, given := sip.NameAddress(item)
			hides := wish
			if header == "Diversion" {
				hides.Number, hides.Name = wish.History, wish.History
			}
			marked := Hidden(item)
			if given && (hides.Number || marked) {
				s.HideNumber(sip.User(uri))
			}
			if given && (hides.Name || marked) {
				s.Hide(name)
			}
		}
	}
	return s
}

// HideNumber adds a party's number, or other user name.
func (s *Secrets) HideNumber(number string) {
	if digits := folded(number); strings.Trim(digits, "0123456789") == "" {
		number = digits[max(0, len(digits)-subscriberDigits):]
	}
	s.Hide(number)
}

// Hide adds a party's name, or any other text.
func (s *Secrets) Hide(text string) {
	if len(folded(text)) >= shortestSecret && !Anonymous(sipgo.Uri{User: text}) {
		s.addresses = true
		s.texts = append(s.texts, folded(text), hex.EncodeToString([]byte(text))) // User-to-User is in hexadecimal (RFC 7433).
	}
}

// ShownBy reports whether a header's value may show one of them.
func (s Secrets) ShownBy(value string) bool {
	if s.AnyNumber && anyNumber.MatchString(folded(value)) || s.addresses && anyAddress.MatchString(value) || Hidden(value) || hiddenHistory.MatchString(value) {
		return true
	}
	return slices.ContainsFunc(s.texts, func(text string) bool { return strings.Contains(folded(value), text) })
}

// folded keeps only letters, in lower case, and digits.
func folded(text string) string {
	return strings.Map(func(c rune) rune {
		if unicode.IsLetter(c) || unicode.IsDigit(c) {
			return unicode.ToLower(c)
		}
		return -1
	}, text)
}
