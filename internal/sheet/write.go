package sheet

import (
	"regexp"
	"strings"
)

// phoneNumber may start with a plus, since digits alone cannot make a formula that does anything.
var phoneNumber = regexp.MustCompile(`^\+\d+$`)

// Text keeps a spreadsheet from running a cell as a formula, by putting an apostrophe before it.
func Text(cell string) string {
	if trimmed := trim(cell); trimmed != "" && strings.ContainsRune("=+-@＝＋－＠", []rune(trimmed)[0]) && !phoneNumber.MatchString(cell) {
		return "'" + cell
	}
	return cell
}
