package sheet

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"
)

const (
	// month is a month's short name in English, German, French, Spanish, Italian, Portuguese or Dutch.
	month = `(?i:janv?|ene|gen|feb|f[ée]vr?|mars?|mrz|mär|mrt|apr|avr|abr|ma[yig]|mei|jun|juin|giu|jul|juil|lug|aug|août|ago|sept?|set|o[ckut]t|nov|d[eé][cz]|dic)\.?`
	// day also stands for a month's number.
	day, year = `(?:0?[1-9]|[12]\d|3[01])`, `(?:19|20)\d\d`
	// grouped has its thousands set off, and cents has the two decimals that money and percentages are given.
	grouped, cents = `\d{1,3}(?:[,'’]\d{3})+`, `\d+[.,]\d\d`
	// identifier names a variable, and secret is a word in the name of one that holds a secret.
	identifier, secret = `[A-Za-z_][\w.-]+`, `(?:password|passwd|secret)`
)

var (
	// keptAsText is how users stop a spreadsheet from changing a value: ="0100" or '0100.
	keptAsText = regexp.MustCompile(`^(?:="([^"]*)"|'([+\d][\d ()-]*))$`)
	// bareFormula is that as programs write it for Excel, without the quoting that CSV asks for.
	bareFormula = regexp.MustCompile(`(?m)(^|[,;\t|])="([^",;\t|\n]+)"`)
	// quantity and date are what a spreadsheet makes of a value that it takes for one.
	quantity = regexp.MustCompile(`^(?:\+?(?:\d+[.,]0+|` + grouped + `(?:\.\d\d)?|[1-9]\d?\.\d{3})|[-+]?(?:` + strings.Join([]string{
		`\d(?:[.,]\d+)?[Ee]\+\d+`, `\d(?:[.,]\d+)?E-\d\d+`, cents + `\pZ?[%\p{Sc}]`, `\p{Sc}(?:` + cents + `|` + grouped + `(?:\.\d\d)?)`,
	}, "|") + `))$`)
	date = regexp.MustCompile(`^(?:` + strings.Join([]string{
		day + `(?:[-/]|\. ?)` + month + `(?:[- ]\d\d)?`, month + `[-/]\d\d`, day + `月` + day + `日`, `\d\d?:\d\d:00(?: [AP]M)?`,
		`\d\d?/\d\d?/(?:\d\d)?\d\d`, day + `[-.]` + day + `[-.]` + year, year + `[-/]` + day + `[-/]` + day,
	}, "|") + `)$`)
	// errorValue is the shape of a formula's error in any language: #NAME?, #¡DIV/0!, #NV, or LibreOffice's Err:509.
	errorValue = regexp.MustCompile(`^(?:#[¡¿]?\p{Lu}[\p{Lu}_/. ]+(?:/0)?[!?]?|#+|\p{Lu}\p{Ll}+\.? ?:5\d\d)$`)
	// unmet is what an IF without a second value gives, in the languages of month.
	unmet = regexp.MustCompile(`^(?:FALSE|FALSCH|FAUX|FALSO|ONWAAR)$`)
	// withheld is what a database writes for an empty value, and a portal for one that it hides.
	withheld = regexp.MustCompile(`^(?:NULL|null|(?i:[(<\[]null[)>\]])|\\N|NaN|[*•●]{3,})$`)
	// noSecret is what people and programs write in place of a password that they lack or hide. A name may be any of these.
	noSecret = regexp.MustCompile(`^(?i:[(<\[]?(?:n/a|none|nil|null|nan|undefined|unknown|hidden|redacted|encrypted|not set|tbd|todo)[)>\]]?|x{4,}|[-–—?]+)$`)
	// variable is a value that its own system, or a template, would have filled in. A generated password may have any sign, so
	// the forms with one sign at each end, or none, count only as a whole cell that is in capitals or names a secret.
	variable = regexp.MustCompile(strings.Join([]string{
		`(?:[$#%]\{|\{\$|\{\{|<%=?) *\.?` + identifier + `(?:[ :|(][^{}]*)?(?:\}|%>)`, `%%` + identifier + `%%`,
		`^(?:%[A-Z_]{4,}%|\$\([A-Z_]{4,}\)|\$[A-Z]+(?:_[A-Z]+)+)$`,
		`^(?i:\$(?:[a-z]+_)*` + secret + `|[<\[{%«][a-z_ -]*` + secret + `[a-z_ -]*[>\]}%»])$`,
	}, "|"))
	// truth is what else becomes of true and false, in whatever case they were typed.
	truth = regexp.MustCompile(`^(?:TRUE|WAHR|VRAI|VERDADERO|VERO|VERDADEIRO|WAAR|True|False)$`)
)

func blank(cells []string) bool {
	return !slices.ContainsFunc(cells, func(cell string) bool { return trim(cell) != "" })
}

func trim(cell string) string {
	return strings.TrimFunc(cell, func(r rune) bool { return unicode.IsSpace(r) || unicode.Is(unicode.Cf, r) })
}

// tidy returns a cell's value, or refuses one that a spreadsheet has changed. No refusal quotes the cell, which may be a password.
func tidy(cell string, column Column) (string, error) {
	const fix = `format the column as text and enter it again, or write ="…" around it if it is right`
	tidied := trim(cell)
	kept := keptAsText.FindStringSubmatch(tidied)
	switch {
	case errorValue.MatchString(tidied):
		return "", fmt.Errorf("%s holds a spreadsheet's error in place of its value; %s", column.Name, fix)
	case column.Free && kept == nil:
	case tidied == "0" && !column.Dialled, unmet.MatchString(tidied):
		return "", fmt.Errorf("%s holds what a formula gives when it finds nothing; empty the cell, or write =\"…\" around it if it is right", column.Name)
	case withheld.MatchString(tidied), column.Exact && noSecret.MatchString(tidied):
		return "", fmt.Errorf("%s holds what an export writes for a missing or hidden value; empty the cell, or write =\"…\" around it if it is right", column.Name)
	case kept == nil && variable.MatchString(tidied):
		return "", fmt.Errorf("%s holds the name of a variable in place of its value; enter the value, empty the cell, or write =\"…\" around it if it is right", column.Name)
	case truth.MatchString(tidied):
		return "", fmt.Errorf("a spreadsheet has turned %s into a truth value; %s", column.Name, fix)
	case quantity.MatchString(tidied):
		return "", fmt.Errorf("a spreadsheet has turned %s into a quantity; %s", column.Name, fix)
	case date.MatchString(tidied):
		return "", fmt.Errorf("a spreadsheet has turned %s into a date; %s", column.Name, fix)
	case column.Exact && tidied != cell && tidied != "":
		return "", fmt.Errorf("%s starts or ends with a space, which may or may not belong to it; remove the space", column.Name)
	case column.Exact && kept != nil && kept[2] != "":
		return "", fmt.Errorf(`%s is digits behind an apostrophe, which may or may not belong to it; write ="…" around exactly what it is`, column.Name)
	case kept != nil:
		return kept[1] + kept[2], nil
	case column.Exact:
		return tidied, nil
	}
	return norm.NFC.String(tidied), nil // Some systems save é as e and an accent.
}
