// Package sheet reads and writes CSV as spreadsheets do.
package sheet

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	encoding "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"stayline/internal/base/yamlfile"
)

// Column is one that a file may have. Its name is in lower case, with underscores.
type Column struct {
	Name     string
	Required bool
	// Naming cells say what their row is for, and so are never empty.
	Naming bool
	// Exact cells, such as passwords, are never tidied or quoted in a message.
	Exact bool
	// Dialled cells may be 0, which elsewhere is what a formula makes of an empty cell.
	Dialled bool
	// Free cells, such as switches and surnames, may look like anything but a formula's error.
	Free bool
}

// Layout is one kind of file.
type Layout struct {
	Columns []Column
	// Marks make it another program's export, which has one of these columns at least. Its rows are whole, and its names not misspelt.
	Marks []string
}

func (l Layout) isExport() bool { return l.Marks != nil }

// Table is a file's rows, with their cells in the order of the columns asked for.
type Table struct {
	Path    string
	Rows    [][]string
	Lines   []int    // Of each row.
	Ignored []string // The columns that were not asked for.
	Layout  int      // Which of those asked for the file has.

	places [][]int // Of each row's columns in the file.
}

// Has tells a row's empty cell from one whose column the file lacks.
func (t *Table) Has(row, column int) bool { return t.places[row][column] >= 0 }

// At places a message at a row.
func (t *Table) At(row int, message string) error { return t.mistake(t.Lines[row], "%s", message) }

func (t *Table) mistake(line int, format string, args ...any) error {
	return &yamlfile.Error{File: t.Path, Line: line, Message: fmt.Sprintf(format, args...)}
}

// Read reads a file in UTF-8 or, with a byte-order mark, UTF-16. The layouts after the first are exports.
func Read(path string, raw []byte, layouts ...Layout) (*Table, error) {
	t := &Table{Path: path}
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
	text = strings.ReplaceAll(text, "\n\uFEFF", "\n") // Each of several joined files has its mark.
	if strings.Contains(text, `="`) {
		text = bareFormula.ReplaceAllString(text, `$1"=""$2"""`)
	}
	if filledLines(text) > maxRows {
		return nil, t.mistake(0, "the file has more than %d rows; divide it into several", maxRows)
	}
	reader, err := t.skipTitles(text, layouts)
	if err != nil {
		return nil, err
	}
	return t, t.readRows(reader, layouts[t.Layout])
}

const (
	maxTitleRows = 50
	// maxRows bounds memory, of which a row takes hundreds of bytes however short it is.
	maxRows     = 2_500_000
	maxMistakes = 20
)

func filledLines(text string) (count int) {
	for line := range strings.Lines(text) {
		if line != "\n" {
			count++
		}
	}
	return count
}

// skipTitles returns a reader that stands before the first header, with the separator that names the most.
// That passes over titles and Excel's "sep=;".
func (t *Table) skipTitles(text string, layouts []Layout) (*csv.Reader, error) {
	lines := strings.SplitN(text, "\n", maxTitleRows+1)
	for skip := range min(len(lines), maxTitleRows) {
		var best header
		var separator rune
		rest := strings.Join(lines[skip:], "\n") // A cell in quotes may go on in the next line.
		for _, candidate := range ",;\t|" {
			if h, layout := recognize(cellsOf(rest, candidate), layouts); h.found > best.found {
				best, separator, t.Layout = h, candidate, layout
			}
		}
		if lines[skip] == "" || !best.isFirst() {
			continue
		}
		for i, title := range lines[:skip] {
			if cells := cellsOf(title, separator); best.isFilledBy(cells) && headerOf(cells, best.Layout).found < 2 {
				return nil, t.mistake(i+1, "this row stands above the names of the columns, in line %d; move it below them, or delete it if it is a title", skip+1)
			}
		}
		// The reader passes over empty lines, and counts them.
		return newReader(strings.Repeat("\n", skip)+rest, separator), nil
	}
	return nil, t.mistake(1, "no row names the columns; start the file with the line %s", requiredNames(layouts[0].Columns))
}

func newReader(text string, separator rune) *csv.Reader {
	reader := csv.NewReader(strings.NewReader(text))
	reader.Comma, reader.FieldsPerRecord = separator, -1
	return reader
}

// cellsOf returns the first row of a text.
func cellsOf(text string, separator rune) []string {
	reader := newReader(text, separator)
	reader.LazyQuotes = true
	cells, _ := reader.Read() // An empty line has none.
	return cells
}

// readRows reads each row by the nearest header above it, since a file may be several sheets joined.
func (t *Table) readRows(reader *csv.Reader, layout Layout) error {
	columns := layout.Columns
	var h header
	var above []string
	var unnamed []error
	for len(unnamed) < maxMistakes {
		cells, err := reader.Read()
		if errors.Is(err, io.EOF) {
			break
		}
		if parse, ok := errors.AsType[*csv.ParseError](err); ok {
			return t.mistake(parse.StartLine, `a quote is out of place; put the whole cell in quotes and double each quote inside it, as in "a""b"`)
		} else if err != nil {
			return err
		}
		line, _ := reader.FieldPos(0)
		if blank(cells) {
			continue
		}
		if h.cells == nil || h.givesWayTo(cells, above) {
			h, above = headerOf(cells, layout), nil
			ignored, err := h.check()
			if err != nil {
				return t.mistake(line, "%v", err)
			}
			t.Ignored = append(t.Ignored, slices.DeleteFunc(ignored, func(name string) bool { return slices.Contains(t.Ignored, name) })...)
			reader.TrimLeadingSpace = reader.TrimLeadingSpace || reader.Comma != '\t' && h.isSpaced()
			continue
		}
		if width := len(h.cells); len(cells) > width && !blank(cells[width:]) {
			return t.mistake(line, "the row has more cells than the %d columns; put quotes around a cell that holds %q", width, reader.Comma)
		}
		if layout.isExport() && len(cells) <= slices.Max(h.places) {
			return t.mistake(line, "the row has only %d cells for the %d columns; export the file again, or delete the row if it is a remark", len(cells), len(h.cells))
		}
		row := make([]string, len(columns))
		for i, place := range h.places {
			if place >= 0 && place < len(cells) {
				if row[i], err = tidy(cells[place], columns[i]); err != nil {
					return t.mistake(line, "%v", err)
				}
			}
			if columns[i].Naming && row[i] == "" {
				unnamed = append(unnamed, t.mistake(line, "%s is missing", columns[i].Name))
			}
		}
		t.Rows, t.Lines, t.places, above = append(t.Rows, row), append(t.Lines, line), append(t.places, h.places), cells
	}
	return errors.Join(unnamed...)
}
