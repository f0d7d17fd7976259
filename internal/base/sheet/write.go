package sheet

import (
	"regexp"
	"strings"
)

var (
	// phoneNumber may start with a plus, since digits alone cannot make a formula that does anything.
	phoneNumber = regexp.MustCompile(`^\+\d+$`)
	// A spreadsheet set up for semicolons or tabs starts a new cell there, and at a line break too.
	formulaStart = regexp.MustCompile(`(^|[;\t\r\n])([\s\pZ\p{Cf}"]*[=+\-@＝＋－＠])`)
)

// Text keeps a spreadsheet from running a cell as a formula, by putting an apostrophe before it.
func Text(cell string) string {
	if !strings.ContainsAny(cell, "=+-@＝＋－＠") || phoneNumber.MatchString(cell) {
		return cell
	}
	return formulaStart.ReplaceAllString(cell, "$1'$2")
}
