package source

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"stayline/internal/base/sheet"
	"stayline/internal/base/yamlfile"
	"stayline/internal/provision/directory"
)

// system is another phone system, whose export of extensions can be imported.
type system struct {
	name string
	// Layout has the extension as its first column.
	sheet.Layout
	// read returns the phones that a row stands for, without their tenant.
	read func(*exportRow) []directory.PhoneRow
	// lacks says what users would look for, and the system does not export.
	lacks string
}

var systems = []system{freePBX, fusionPBX, threeCX}

// What is said of a row, in more than one system.
const (
	disabled       = "a disabled extension is left out (one that was imported before stays)"
	partlyRecorded = "recording of only some calls is left out; set `record` if all may be recorded"
	soundAttached  = "the e-mail about a message will have its sound attached"
)

func (s system) phones(table *sheet.Table, into Into) (*Source, error) {
	if into.Tenant == "" {
		return nil, &yamlfile.Error{File: table.Path, Message: "an export of " + s.name + " names no tenant; give --tenant, and for a new one --domain and --country-code"}
	}
	row := &exportRow{table: table, places: map[string]int{}}
	for i, column := range s.Columns {
		row.places[column.Name] = i
	}
	var phones []directory.PhoneRow
	var lines []int
	for i, line := range table.Lines {
		row.index = i
		for _, phone := range s.read(row) {
			phone.Tenant, phone.Domain, phone.CountryCode = into.Tenant, into.Domain, into.CountryCode
			phones, lines = append(phones, phone), append(lines, line)
		}
		if row.mistake != nil {
			return nil, row.mistake
		}
	}
	source := fromTable(table, lines)
	source.Change = directory.Change{Phones: phones, Exported: true}
	source.Format, source.Notes = s.name, append([]string{s.name + " does not export " + s.lacks}, row.remarks.Lines()...)
	return source, nil
}

// free returns columns whose cells a spreadsheet cannot spoil unseen.
func free(names ...string) (columns []sheet.Column) {
	for _, name := range names {
		columns = append(columns, sheet.Column{Name: name, Free: true})
	}
	return columns
}

// exportRow is the row of an export that is being read.
type exportRow struct {
	table   *sheet.Table
	places  map[string]int // Of the columns, by name.
	index   int
	remarks directory.Remarks
	mistake error // The first.
}

func (r *exportRow) place(column string) int {
	place, known := r.places[column]
	if !known {
		panic("the layout lacks the column " + column)
	}
	return place
}

func (r *exportRow) cell(column string) string { return r.table.Rows[r.index][r.place(column)] }
func (r *exportRow) has(column string) bool    { return r.table.Has(r.index, r.place(column)) }
func (r *exportRow) extension() string         { return r.table.Rows[r.index][0] }

func (r *exportRow) fail(format string, args ...any) {
	if r.mistake == nil {
		r.mistake = r.table.At(r.index, fmt.Sprintf(format, args...))
	}
}

func (r *exportRow) remarkIf(holds bool, text string) {
	if holds {
		r.remarks.Add(text, fmt.Sprintf("%.40s", r.extension()))
	}
}

// refuseLimitIf stops at a phone with limits of its own on outside calls, so that only the operator can lift them.
func (r *exportRow) refuseLimitIf(limited bool, column string) {
	if limited {
		r.fail("phone %.40s has its own limits on outside calls, which cannot be kept; empty its %s to let it call whatever its tenant may, or delete the row", r.extension(), column)
	}
}

// numbered returns the extension, which must be digits. That keeps a total or a remark from becoming a phone.
func (r *exportRow) numbered() string {
	if r.extension() == "" || strings.Trim(r.extension(), "0123456789") != "" {
		r.fail("the extension %.40q is not a number; correct it, or delete the row", r.extension())
	}
	return r.extension()
}

// choice returns a cell in lower case, which must be empty or one of the values.
func (r *exportRow) choice(column string, values ...string) string {
	value := strings.ToLower(r.cell(column))
	if value != "" && !slices.Contains(values, value) {
		r.fail("%s must be one of %s", column, strings.Join(values, ", "))
	}
	return value
}

// switches has each word for on, and then its word for off.
var switches = []string{"1", "0", "true", "false", "t", "f", "yes", "no", "enabled", "disabled"}

// on reads a switch. An empty one is off.
func (r *exportRow) on(column string) bool {
	return slices.Index(switches, r.choice(column, switches...))%2 == 0
}

func (r *exportRow) seconds(column string) int {
	seconds, err := strconv.Atoi(r.cell(column))
	if err != nil && r.cell(column) != "" {
		r.fail("%s must be a whole number of seconds", column)
	}
	return seconds
}

func (r *exportRow) fullName(first, last string) string {
	return strings.TrimSpace(r.cell(first) + " " + r.cell(last))
}
