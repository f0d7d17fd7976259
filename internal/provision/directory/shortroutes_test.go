package directory

import (
	"strings"
	"testing"
)

func TestALongerPrefixThatHasLostItsPlusIsRefused(t *testing.T) {
	file := func(codes, prefixes string) (f File) {
		f.Trunks = []Trunk{{Name: "main", Host: "192.0.2.1"}}
		for code := range strings.FieldsSeq(codes) {
			f.Tenants = append(f.Tenants, Tenant{Name: "t" + code, Domain: "t" + code + ".test", CountryCode: code})
		}
		for prefix := range strings.FieldsSeq(prefixes) {
			f.Routes = append(f.Routes, Route{Prefix: prefix, Trunks: []string{"main"}})
		}
		return f
	}
	for _, c := range []struct {
		codes, before, after string
		refused              bool
	}{
		{"1", "", "1212", true}, {"44", "", "4420", true}, {"1", "+4420", "4420", true},
		{"1", "", "211", false}, {"1", "", "1411 +1411", false}, {"1 44", "", "118", false}, {"1 61", "", "611", false},
	} {
		stored, err := Build(file(c.codes, c.before))
		if err != nil {
			t.Fatal(err)
		}
		if _, _, err := stored.(*Snapshot).With(Change{File: file(c.codes, c.after), Prune: true}); (err != nil) != c.refused {
			t.Errorf("%+v: %v", c, err)
		}
	}
}
