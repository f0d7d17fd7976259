package call

import (
	"net/url"
	"strings"
	"unicode"

	"stayline/internal/sip"

	sipgo "github.com/emiago/sipgo/sip"
)

const maxText = 80

// plainText makes an end's text safe to put between quotes in a header, and to keep in a record.
func plainText(text string) string {
	runes := []rune(strings.Map(func(r rune) rune {
		if unicode.IsControl(r) || r == '"' || r == '\\' {
			return -1
		}
		return r
	}, text))
	return string(runes[:min(len(runes), maxText)])
}

var userEscapes = strings.NewReplacer("+", "%20", "%2B", "+", "%2A", "*")

func sipURI(user, host string) string {
	if user == "" {
		return "sip:" + host
	}
	return "sip:" + userEscapes.Replace(url.QueryEscape(user)) + "@" + host
}

func nameAddress(name, uri string) string {
	if name = plainText(name); name != "" {
		return `"` + name + `" <` + uri + ">"
	}
	return "<" + uri + ">"
}

func header(m sipgo.Message, name string) string {
	if values := sip.Values(m, name); len(values) > 0 {
		return values[0]
	}
	return ""
}
