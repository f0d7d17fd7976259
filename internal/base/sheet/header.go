package sheet

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/agnivade/levenshtein"
)

// header is a row, taken as the names of columns.
type header struct {
	Layout
	cells  []string // Up to the last that is not blank.
	places []int    // Of each of columns; -1 if it is missing.
	found  int
}

func headerOf(cells []string, layout Layout) header {
	for len(cells) > 0 && trim(cells[len(cells)-1]) == "" {
		cells = cells[:len(cells)-1]
	}
	names := make([]string, len(cells))
	for i, cell := range cells {
		names[i] = columnName(cell)
	}
	h := header{Layout: layout, cells: cells, places: make([]int, len(layout.Columns))}
	for i, column := range layout.Columns {
		if h.places[i] = slices.Index(names, columnName(column.Name)); h.places[i] >= 0 {
			h.found++
		}
	}
	return h
}

// recognize takes a row as the header of the first layout, unless it lacks that one's first column and an export's fits better.
func recognize(cells []string, layouts []Layout) (h header, layout int) {
	if h = headerOf(cells, layouts[0]); h.places[0] >= 0 {
		return h, 0
	}
	for i, export := range layouts {
		other := headerOf(cells, export)
		for c, column := range export.Columns {
			better := other.found > h.found || other.found == h.found && column.Exact // Its own name for the password decides a tie.
			if other.places[c] >= 0 && better && slices.Contains(export.Marks, column.Name) {
				h, layout = other, i
			}
		}
	}
	return h, layout
}

// isComplete reports whether the row names every required column, and two at least.
func (h header) isComplete() bool {
	for i, column := range h.Columns {
		if column.Required && h.places[i] < 0 {
			return false
		}
	}
	return h.found >= 2
}

// plainValue matches what no column is called: a number, a host name, a label such as "Tenant:", or a value that is kept as text.
var plainValue = regexp.MustCompile(`^\PL*\d\PL*$|^\S*[\pL\d]\.[\pL\d]\S*$|:$|^="`)

func hasPlainValue(cells []string) bool {
	return slices.ContainsFunc(cells, func(cell string) bool { return plainValue.MatchString(trim(cell)) })
}

// isFirst tells a file's first header from a title.
func (h header) isFirst() bool {
	return h.found >= 2 && (h.isComplete() || !hasPlainValue(h.cells))
}

// givesWayTo tells the header of a joined sheet from a row of values, by the cells that h would read. Some of its columns may have
// other names, and even all of them: it then has only words where the row above had a number or a host name.
func (h header) givesWayTo(cells, above []string) bool {
	if h.isExport() {
		return !hasPlainValue(h.read(cells, true)) && headerOf(cells, h.Layout).isComplete()
	}
	next := headerOf(cells, h.Layout)
	if next.found >= 3 || next.isComplete() && h.isRearrangedBy(next) {
		return true
	}
	if hasPlainValue(h.read(next.cells, true)) {
		return false
	}
	read := h.read(next.cells, false)
	return next.isComplete() || headerOf(read, h.Layout).found > 0 ||
		hasPlainValue(h.read(above, true)) && !strings.ContainsFunc(strings.Join(read, ""), unicode.IsDigit)
}

// isRearrangedBy reports whether a row names one column in the place of another.
func (h header) isRearrangedBy(next header) bool {
	for i, place := range next.places {
		if place >= 0 && place != h.places[i] && slices.Contains(h.places, place) {
			return true
		}
	}
	return false
}

// read returns those cells of a row that are not ignored.
func (h header) read(cells []string, requiredOnly bool) (read []string) {
	for i, place := range h.places {
		if 0 <= place && place < len(cells) && (h.Columns[i].Required || !requiredOnly) {
			read = append(read, cells[place])
		}
	}
	return read
}

// isFilledBy reports whether a row has a value for every required column, and one past its first cell, as a title has not.
func (h header) isFilledBy(cells []string) bool {
	for i, place := range h.places {
		if h.Columns[i].Required && (place < 0 || place >= len(cells) || trim(cells[place]) == "") {
			return false
		}
	}
	return len(cells) > 1 && !blank(cells[1:])
}

// isSpaced reports whether the names stand behind ", ", and so the values too.
func (h header) isSpaced() bool {
	return !slices.ContainsFunc(h.cells[1:], func(cell string) bool { return !strings.HasPrefix(cell, " ") })
}

// check returns the names that mean nothing, or why the header will not do.
func (h header) check() (ignored []string, err error) {
	for place, cell := range h.cells {
		name := columnName(cell)
		like := slices.IndexFunc(h.Columns, func(c Column) bool { return levenshtein.ComputeDistance(name, columnName(c.Name)) <= len(c.Name)/4 })
		switch {
		case name == "" || slices.Contains(h.places, place):
		case like < 0, h.isExport() && headerOf([]string{cell}, h.Layout).found == 0:
			ignored = append(ignored, strings.TrimSpace(cell))
		case h.places[like] >= 0:
			return nil, fmt.Errorf("two columns could be %q; remove one", h.Columns[like].Name)
		default:
			return nil, fmt.Errorf("unknown column %q; did you mean %q?", cell, h.Columns[like].Name)
		}
	}
	for i, column := range h.Columns {
		if column.Required && h.places[i] < 0 {
			return nil, fmt.Errorf("the column %q is missing from this row of names; the file needs %s (if these are values, write =\"…\" around each)", column.Name, requiredNames(h.Columns))
		}
	}
	return ignored, nil
}

func requiredNames(columns []Column) string {
	var names []string
	for _, column := range columns {
		if column.Required {
			names = append(names, column.Name)
		}
	}
	return strings.Join(names, ",")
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
