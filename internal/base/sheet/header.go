package sheet

import (
	"fmt"
	"slices"
	"strings"
	"unicode"

	"github.com/agnivade/levenshtein"
)

// header is a row, taken as the names of columns.
type header struct {
	columns []Column
	cells   []string // Up to the last that is not blank.
	places  []int    // Of each of columns; -1 if it is missing.
	found   int
}

func headerOf(cells []string, columns []Column) header {
	for len(cells) > 0 && trim(cells[len(cells)-1]) == "" {
		cells = cells[:len(cells)-1]
	}
	names := make([]string, len(cells))
	for i, cell := range cells {
		names[i] = columnName(cell)
	}
	h := header{columns: columns, cells: cells, places: make([]int, len(columns))}
	for i, column := range columns {
		if h.places[i] = slices.Index(names, columnName(column.Name)); h.places[i] >= 0 {
			h.found++
		}
	}
	return h
}

// isMeant tells a header from a row of values: it names every required column, or it names one and its other cells have no digit.
func (h header) isMeant() bool {
	some, all := false, true
	for i, column := range h.columns {
		if column.Required {
			some, all = some || h.places[i] >= 0, all && h.places[i] >= 0
		}
	}
	for place, cell := range h.cells {
		some = some && (slices.Contains(h.places, place) || !strings.ContainsFunc(cell, unicode.IsDigit))
	}
	return all || some
}

// isFilledBy reports whether a row has a value for every required column, as a title has not.
func (h header) isFilledBy(cells []string) bool {
	for i, place := range h.places {
		if h.columns[i].Required && (place < 0 || place >= len(cells) || trim(cells[place]) == "") {
			return false
		}
	}
	return true
}

// isSpaced reports whether the names stand behind ", ", and so the values too.
func (h header) isSpaced() bool {
	return !slices.ContainsFunc(h.cells[1:], func(cell string) bool { return !strings.HasPrefix(cell, " ") })
}

// check returns the names that mean nothing, or why the header will not do.
func (h header) check() (ignored []string, err error) {
	for place, cell := range h.cells {
		name := columnName(cell)
		like := slices.IndexFunc(h.columns, func(c Column) bool { return levenshtein.ComputeDistance(name, columnName(c.Name)) <= len(c.Name)/4 })
		switch {
		case name == "" || slices.Contains(h.places, place):
		case like < 0:
			ignored = append(ignored, strings.TrimSpace(cell))
		case h.places[like] >= 0:
			return nil, fmt.Errorf("two columns could be %q; remove one", h.columns[like].Name)
		default:
			return nil, fmt.Errorf("unknown column %q; did you mean %q?", cell, h.columns[like].Name)
		}
	}
	for i, column := range h.columns {
		if column.Required && h.places[i] < 0 {
			return nil, fmt.Errorf("the column %q is missing; the file needs %s", column.Name, requiredNames(h.columns))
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
