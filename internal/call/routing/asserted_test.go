package routing

import (
	"testing"

	"stayline/internal/provision/directory"
)

func TestAFeatureServerAssertsOnlyItsTenantsNumbers(t *testing.T) {
	const main, further, foreign = "+12025550100", "+12025550101", "+12025550199"
	dir, _, err := new(directory.Snapshot).With(directory.Change{File: directory.File{Tenants: []directory.Tenant{{
		Name: "acme", Domain: "acme.test", CallerID: main, Phones: []directory.Phone{{Extension: "100", Password: "a long enough secret"}},
		Numbers: []directory.Number{{Number: main, Destination: "100"}, {Number: further, Destination: "100"}},
	}}}})
	if err != nil {
		t.Fatal(err)
	}
	for shown, asserted := range map[string]string{main: main, further: further, foreign: main} {
		if id := Present(dir, Party{Tenant: "acme", Feature: true, Number: shown}, Target{Kind: Trunks, Tenant: "acme"}); id.Number != shown || id.Asserted != asserted {
			t.Errorf("%s: %+v", shown, id)
		}
	}
}
