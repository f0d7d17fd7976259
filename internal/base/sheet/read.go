// Package sheet reads and writes CSV as spreadsheets do.
package sheet

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/agnivade/levenshtein"
	encoding "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
	"golang.org/x/text/unicode/norm"

	"stayline/internal/base/yamlfile"
)

// Column is one that a file may have. Its name is in lower case, with underscores.
type Column struct {
	Name     string
	Required bool
	// Exact cells, such as passwords, are never tidied or quoted in a message.
	Exact bool
}

// Table is a file's rows, with their cells in the order of the columns asked for.
type Table struct {
	Path    string
	Rows    [][]string
	Lines   []int    // Of each row.
	Ignored []string // The columns that were not asked for.
}

// At places a message at a row.
func (t *Table) At(row int, message string) error { return t.mistake(t.Lines[row], "%s", message) }

func (t *Table) mistake(line int, format string, args ...any) error {
	return &yamlfile.Error{File: t.Path, Line: line, Message: fmt.Sprintf(format, args...)}
}

// Read reads a file in UTF-8 or, with a byte-order mark, UTF-16.
func Read(path string, columns []Column) (*Table, error) {
	t := &Table{Path: path}
	raw, err := os.ReadFile(path)
	if err != nil {
		return nil, t.mistake(0, "%v", errors.Unwrap(err))
	}
	if bytes.HasPrefix(raw, []byte("PK\x03\x04")) || bytes.HasPrefix(raw, []byte("\xd0\xcf\x11\xe0")) {
		return nil, t.mistake(0, "this is a workbook or an archive; save it as CSV UTF-8")
	}
	decoded, _, err := transform.Bytes(encoding.BOMOverride(encoding.UTF8.NewDecoder()), raw)
	if err != nil {
		return nil, err
	}
	text := strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(decoded))
	if bad := strings.IndexAny(text, "\x00\uFFFD"); bad >= 0 {
		return nil, t.mistake(1+strings.Count(text[:bad], "\n"), "the text is not UTF-8; save the file as CSV UTF-8")
	}
	if strings.Contains(text, `="`) {
		text = bareFormula.ReplaceAllString(text, `$1"=""$2"""`)
	}
	h, err := t.findHeader(text, columns)
	if err != nil {
		return nil, err
	}
	return t, t.readRows(h, columns)
}

// header is a row of column names, and the reader that stands after it.
type header struct {
	reader *csv.Reader
	cells  []string
	line   int
	places []int // Of each column asked for; -1 if it is missing.
	found  int
}

const maxTitleRows = 50

// findHeader takes the separator and row that name the most columns, which passes over titles and Excel's "sep=;".
func (t *Table) findHeader(text string, columns []Column) (header, error) {
	var best header
	for _, separator := range ",;\t|" {
		for skip := range maxTitleRows {
			if h := headerAt(text, separator, skip, columns); h.found > best.found {
				best = h
			}
		}
	}
	var required []string
	for _, column := range columns {
		if column.Required {
			required = append(required, column.Name)
		}
	}
	if best.found < 2 {
		return best, t.mistake(1, "no row names the columns; start the file with the line %s", strings.Join(required, ","))
	}
	for place, cell := range best.cells {
		name := columnName(cell)
		like := slices.IndexFunc(columns, func(c Column) bool { return levenshtein.ComputeDistance(name, columnName(c.Name)) <= len(c.Name)/4 })
		switch {
		case name == "" || slices.Contains(best.places, place):
		case like < 0:
			t.Ignored = append(t.Ignored, strings.TrimSpace(cell))
		case best.places[like] >= 0:
			return best, t.mistake(best.line, "two columns could be %q; remove one", columns[like].Name)
		default:
			return best, t.mistake(best.line, "unknown column %q; did you mean %q?", cell, columns[like].Name)
		}
	}
	for i, column := range columns {
		if column.Required && best.places[i] < 0 {
			return best, t.mistake(best.line, "the column %q is missing; the file needs %s", column.Name, strings.Join(required, ","))
		}
	}
	return best, nil
}

func headerAt(text string, separator rune, skip int, columns []Column) header {
	for range skip {
		_, text, _ = strings.Cut(text, "\n")
	}
	// The reader passes over empty lines, and counts them.
	h := header{reader: csv.NewReader(io.MultiReader(strings.NewReader(strings.Repeat("\n", skip)), strings.NewReader(text))), line: skip + 1}
	h.reader.Comma, h.reader.FieldsPerRecord = separator, -1
	if strings.HasPrefix(text, "\n") {
		return h
	}
	h.cells, _ = h.reader.Read()
	for _, column := range columns {
		place := slices.IndexFunc(h.cells, func(cell string) bool { return columnName(cell) == columnName(column.Name) })
		if h.places = append(h.places, place); place >= 0 {
			h.found++
		}
	}
	return h
}

// columnName makes "Auth User" and "auth_user" the same.
func columnName(cell string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsLetter(r) || unicode.IsDigit(r) {
			return unicode.ToLower(r)
		}
		return -1
	}, cell)
}

func blank(cells []string) bool {
	return !slices.ContainsFunc(cells, func(cell string) bool { return trim(cell) != "" })
}

func trim(cell string) string {
	return strings.TrimFunc(cell, func(r rune) bool { return unicode.IsSpace(r) || unicode.Is(unicode.Cf, r) })
}

func (t *Table) readRows(h header, columns []Column) error {
	width := len(h.cells)
	for trim(h.cells[width-1]) == "" {
		width--
	}
	// Where the names stand behind ", ", so do the values.
	h.reader.TrimLeadingSpace = h.reader.Comma != '\t' && !slices.ContainsFunc(h.cells[1:width], func(cell string) bool { return !strings.HasPrefix(cell, " ") })
	for {
		cells, err := h.reader.Read()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if parse, ok := errors.AsType[*csv.ParseError](err); ok {
			return t.mistake(parse.StartLine, `a quote is out of place; put the whole cell in quotes and double each quote inside it, as in "a""b"`)
		} else if err != nil {
			return err
		}
		line, _ := h.reader.FieldPos(0)
		if blank(cells) || slices.EqualFunc(cells, h.cells, func(a, b string) bool { return trim(a) == trim(b) }) {
			continue
		}
		if len(cells) > width && !blank(cells[width:]) {
			return t.mistake(line, "the row has more cells than the %d columns; put quotes around a cell that holds %q", width, h.reader.Comma)
		}
		row := make([]string, len(columns))
		for i, place := range h.places {
			if place >= 0 && place < len(cells) {
				if row[i], err = tidy(cells[place], columns[i]); err != nil {
					return t.mistake(line, "%v", err)
				}
			}
		}
		t.Rows, t.Lines = append(t.Rows, row), append(t.Lines, line)
	}
}

var (
	// keptAsText is how users stop a spreadsheet from dropping leading zeros: ="0100" or '0100.
	keptAsText = regexp.MustCompile(`^(?:="([^"]*)"|'([+\d][\d ()-]*))$`)
	// bareFormula is that as programs write it for Excel, without the quoting that CSV asks for.
	bareFormula = regexp.MustCompile(`(?m)(^|[,;\t|])="([+\d][\d ()-]*)"`)
	// mangled is what a spreadsheet makes of digits that it takes for a quantity.
	mangled    = regexp.MustCompile(`^\+?(?:\d(?:[.,]\d+)?[Ee]\+\d+|\d+[.,]0+|\d{1,3}(?:[,'’]\d{3})+)$`)
	scientific = regexp.MustCompile(`^\d(?:[.,]\d+)?E\+\d\d$`)
	errorValue = regexp.MustCompile(`^#(?:NAME\?|VALUE!|REF!|DIV/0!|N/A|#+)$`)
)

func tidy(cell string, column Column) (string, error) {
	const fix = "format the column as text and enter it again"
	tidied := trim(cell)
	kept := keptAsText.FindStringSubmatch(tidied)
	switch {
	case errorValue.MatchString(tidied):
		return "", fmt.Errorf("%s holds a spreadsheet's error in place of its value; %s", column.Name, fix)
	case column.Exact && tidied != cell && tidied != "":
		return "", fmt.Errorf("%s starts or ends with a space, which may or may not belong to it; remove the space", column.Name)
	case column.Exact && scientific.MatchString(cell):
		return "", fmt.Errorf("a spreadsheet has turned %s into a rounded number; %s", column.Name, fix)
	case column.Exact && kept != nil && kept[2] != "":
		return "", fmt.Errorf(`%s is digits behind an apostrophe, which may or may not belong to it; write ="…" around exactly what it is`, column.Name)
	case kept != nil:
		return kept[1] + kept[2], nil
	case !column.Exact && mangled.MatchString(tidied):
		return "", fmt.Errorf("a spreadsheet has turned %s into the quantity %s; %s", column.Name, tidied, fix)
	}
	if column.Exact {
		return tidied, nil
	}
	return norm.NFC.String(tidied), nil // Some systems save é as e and an accent.
}
