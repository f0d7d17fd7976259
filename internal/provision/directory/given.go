package directory

import (
	"reflect"
	"slices"
	"strings"
)

// GivenFields are the fields that a document writes for a tenant, whatever their values. A Tenant alone cannot tell a
// setting that is given as its default, such as `night: false`, from one that is left out.
type GivenFields map[string]unread

// GivenFile is a File, read again for its tenants' fields.
type GivenFile struct {
	Tenants []GivenFields `yaml:"tenants" json:"tenants"`
}

type unread struct{}

func (*unread) UnmarshalJSON([]byte) error          { return nil }
func (*unread) UnmarshalYAML(func(any) error) error { return nil }

// hasNoSettings reports whether the tenant is given only to hold its phones and other things.
func (t Tenant) hasNoSettings() bool { return reflect.DeepEqual(t.settings(), Tenant{Name: t.Name}) }

// Note marks a tenant whose settings are all given as their defaults. The mark is an empty Allow, which means the same and is kept in JSON.
func (t *Tenant) Note(given GivenFields) {
	for field := range given {
		if t.hasNoSettings() && !slices.Contains([]string{"name", phonesField, groupsField, numbersField, menusField, queuesField, roomsField, parkingField}, strings.ToLower(field)) {
			t.Allow = []string{}
		}
	}
}

// NoteGiven is Note for each tenant of the file. It calls reread, which decodes the same document, only if that can matter.
func (f *File) NoteGiven(reread func(*GivenFile) error) error {
	if !slices.ContainsFunc(f.Tenants, Tenant.hasNoSettings) {
		return nil
	}
	var given GivenFile
	if err := reread(&given); err != nil {
		return err
	}
	for i, fields := range given.Tenants[:min(len(given.Tenants), len(f.Tenants))] {
		f.Tenants[i].Note(fields)
	}
	return nil
}
