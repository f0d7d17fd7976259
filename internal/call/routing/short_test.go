package routing

import (
	"strings"
	"testing"

	"stayline/internal/base/level"
	"stayline/internal/provision/directory"
)

func TestShortNumbersGoOutAsDialledOrNotAtAll(t *testing.T) {
	for _, c := range []struct{ country, area, route, dialled, want string }{
		{"49", "30", "", "116117", "116117 main"}, {"49", "30", "116", "116 117", "116117 short"}, {"44", "1632", "", "116123", "116123 main"},
		{"49", "30", "", "11833", ""}, {"49", "30", "118", "11833", "11833 short"}, {"44", "1632", "", "118118", ""}, {"61", "2", "", "131114", ""},
		{"61", "2", "13", "131114", "131114 short"}, {"44", "1632", "96", "960123", "+441632960123 main"}, {"86", "10", "95588", "95588", "95588 short"},
		{"46", "8", "", "123456", "+468123456 main"}, {"1", "312", "", "988", "988 main"}, {"1", "", "988", "988", "988 short"}, {"44", "", "", "988", ""},
		{"1", "", "", "211", ""}, {"1", "312", "211", "211", "211 short"}, {"1", "", "212", "2125550123", "+12125550123 main"}, {"1", "", "9", "93035550199", ""},
	} {
		file := directory.File{
			Tenants: []directory.Tenant{{Name: "t", Domain: "t.test", CountryCode: c.country, AreaCode: c.area}},
			Trunks:  []directory.Trunk{{Name: "main", Host: "main.test"}, {Name: "short", Host: "short.test"}},
			Routes:  []directory.Route{{Prefix: "+", Trunks: []string{"main"}}},
		}
		if c.route != "" {
			file.Routes = append(file.Routes, directory.Route{Prefix: c.route, Trunks: []string{"short"}})
		}
		if change := (directory.Change{File: file}); (change.Fits(level.Base) == nil) != (c.route == "") || change.Fits(level.One) != nil {
			t.Errorf("%+v needs the wrong level", c)
		}
		dir, err := directory.Build(file)
		if err != nil {
			t.Fatal(err)
		}
		if target := Dial(dir, "t", c.dialled); strings.Join(append([]string{target.Name}, target.Trunks...), " ") != c.want {
			t.Errorf("%+v: %+v", c, target)
		}
	}
}

func TestARouteForACountryNeedsItsPlus(t *testing.T) {
	for country, prefix := range map[string]string{"": "1", "44": "44"} {
		file := directory.File{
			Tenants: []directory.Tenant{{Name: "t", Domain: "t.test", CountryCode: country}},
			Trunks:  []directory.Trunk{{Name: "main", Host: "main.test"}},
		}
		stored, err := directory.Build(file)
		if err != nil {
			t.Fatal(err)
		}
		for _, tenant := range []string{"", "t"} {
			file.Routes = []directory.Route{{Prefix: prefix, Tenant: tenant, Trunks: []string{"main"}}}
			_, together := directory.Build(file)
			_, _, later := stored.(*directory.Snapshot).With(directory.Change{File: directory.File{Routes: file.Routes}})
			if together == nil || later == nil {
				t.Errorf("%+v: with its tenant %v, and later %v", file.Routes, together, later)
			}
		}
	}
}
