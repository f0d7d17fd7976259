package call

import (
	"strings"
	"unicode"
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

func nameAddress(name, uri string) string {
	if name = plainText(name); name != "" {
		return `"` + name + `" <` + uri + ">"
	}
	return "<" + uri + ">"
}
