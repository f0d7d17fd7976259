// Package source turns an operator's files into changes, and the cluster's objections back into lines of them.
package source

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"

	"stayline/internal/base/sheet"
	"stayline/internal/base/yamlfile"
	"stayline/internal/operation/admin/api"
	"stayline/internal/provision/directory"
)

// Source is a file that has been read.
type Source struct {
	Change directory.Change
	// Ignored lists the columns of a CSV file that mean nothing to the import.
	Ignored []string
	at      func(path, message string) error
}

// Explain gives a refusal's causes their file and line.
func (s *Source) Explain(err error) error {
	refusal, refused := errors.AsType[*api.Error](err)
	if !refused || len(refusal.Errors) == 0 {
		return err
	}
	var located []error
	for _, cause := range refusal.Errors {
		located = append(located, s.at(cause.Location, cause.Message))
	}
	return fmt.Errorf("%s\n%w", refusal.Detail, errors.Join(located...))
}

// YAML reads what `stayline apply` takes, with the WAV files that it names.
func YAML(path string) (*Source, error) {
	var file directory.File
	text, err := yamlfile.Load(path, &file)
	if err != nil {
		return nil, err
	}
	if err := file.NoteGiven(func(given *directory.GivenFile) error { return text.Reread(given) }); err != nil {
		return nil, err
	}
	names := map[string]string{} // By WAV file.
	for i, tenant := range file.Tenants {
		file.Tenants[i] = tenant.WithSounds(func(field, sound string) string {
			if namesNoFile(sound, file) || err != nil {
				return sound
			}
			if name, named := strings.CutPrefix(sound, namedSound); named {
				return name
			}
			if names[sound] == "" {
				if names[sound], err = addSound(&file, filepath.Dir(path), sound); err != nil {
					err = text.At(fmt.Sprintf("tenants.%d.%s", i, field), fmt.Sprintf("cannot use %s: %v", sound, err))
				}
			}
			return names[sound]
		})
	}
	if err != nil {
		return nil, err
	}
	return &Source{Change: directory.Change{File: file}, at: func(place, message string) error {
		if inFile, ok := strings.CutPrefix(place, "file."); ok {
			return text.At(inFile, message)
		}
		return &yamlfile.Error{File: path, Message: message}
	}}, nil
}

// namedSound stands before any name but a directory.StoredSound that the cluster has, since that would pass for a WAV file's.
const namedSound = "named:"

// namesNoFile reports whether a sound's name is the same in a YAML file as in the cluster.
func namesNoFile(sound string, file directory.File) bool {
	_, given := file.Audio[sound]
	return given || strings.HasPrefix(sound, directory.StoredSound)
}

func addSound(file *directory.File, folder, path string) (name string, err error) {
	if !filepath.IsAbs(path) {
		path = filepath.Join(folder, path)
	}
	content, err := os.ReadFile(path)
	if err != nil {
		return "", err
	}
	return file.AddSound(content)
}

// Phones reads what `stayline import phones` takes.
func Phones(path string) (*Source, error) {
	table, err := sheet.Read(path, []sheet.Column{
		{Name: "tenant", Required: true}, {Name: "domain", Required: true}, {Name: "extension", Required: true, Dialled: true},
		{Name: "password", Exact: true}, {Name: "auth_user"}, {Name: "realm"}, {Name: "ha1"}, {Name: "name"},
		{Name: "caller_id"}, {Name: "emergency_caller_id"},
	})
	if err != nil {
		return nil, err
	}
	source := fromTable(table)
	for i, row := range table.Rows {
		if row[0] == "" {
			return nil, table.At(i, "tenant is missing")
		}
		source.Change.Phones = append(source.Change.Phones, directory.PhoneRow{
			Tenant: row[0], Domain: row[1], Extension: row[2], Password: row[3], AuthUser: row[4], Realm: row[5], HA1: row[6], Name: row[7],
			CallerID: unpunctuated(row[8]), EmergencyCallerID: unpunctuated(row[9]),
		})
	}
	return source, nil
}

// Numbers reads what `stayline import numbers` takes.
func Numbers(path string) (*Source, error) {
	table, err := sheet.Read(path, []sheet.Column{
		{Name: "tenant", Required: true}, {Name: "number", Required: true}, {Name: "destination", Required: true, Dialled: true},
	})
	if err != nil {
		return nil, err
	}
	source := fromTable(table)
	for _, row := range table.Rows {
		source.Change.Numbers = append(source.Change.Numbers, directory.NumberRow{
			Tenant: row[0], Number: unpunctuated(row[1]), Destination: directory.Destination(unpunctuated(row[2])),
		})
	}
	return source, nil
}

var (
	punctuatedNumber = regexp.MustCompile(`^[+(]?(?:[\pZ().\p{Pd}]*\d){8,}$`)
	punctuation      = regexp.MustCompile(`[\pZ().\p{Pd}]`)
	// countryCode matches up to the end of one. No code begins with another.
	countryCode = regexp.MustCompile(`^\(?(?:\+|00|011)[\pZ(]*([17]|2[07]|3[0-469]|4[013-9]|5[1-8]|6[0-6]|8[1246]|9[0-58]|\d{3})`)
	setOffZero  = regexp.MustCompile(`^[\pZ().\p{Pd}]+0`)
)

// unpunctuated also drops the 0 that is dialled only within a country, as in +44 (0)20 and +44 020.
func unpunctuated(number string) string {
	if !punctuatedNumber.MatchString(number) {
		return number
	}
	switch country := countryCode.FindStringSubmatch(number); {
	case strings.HasPrefix(number, "(0)"), country != nil && directory.ZeroInNumber(country[1]):
	case country != nil && len(country[1]) > 1 && number[0] == '+' && !strings.Contains(number, "(0)"):
		number = country[0] + setOffZero.ReplaceAllString(number[len(country[0]):], "")
	default:
		number = strings.ReplaceAll(number, "(0)", "")
	}
	return punctuation.ReplaceAllString(number, "")
}

func fromTable(table *sheet.Table) *Source {
	return &Source{Ignored: table.Ignored, at: func(place, message string) error {
		steps := append(strings.Split(place, "."), "")
		if row, err := strconv.Atoi(steps[1]); err == nil && row < len(table.Rows) {
			return table.At(row, message)
		}
		return &yamlfile.Error{File: table.Path, Message: message}
	}}
}
