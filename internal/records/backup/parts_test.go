package backup

import (
	"errors"
	"reflect"
	"strings"
	"testing"

	"stayline/internal/base/nettest"
	"stayline/internal/provision/directory"
)

// tangled has things that refer to each other in both directions.
func tangled(t *testing.T, name string) *directory.Snapshot {
	built, _, err := directory.Open(nil).With(directory.Change{File: directory.File{
		Tenants: []directory.Tenant{{
			Name: "acme", Domain: "acme.test", EmergencyNotify: []string{"101"},
			Phones: []directory.Phone{
				{Extension: "100", Password: "hush", Name: name, Forward: &directory.Forward{Busy: "200", NoAnswer: "trunk:pbx/mail"}},
				{Extension: "101", Password: "hush", Forward: &directory.Forward{Busy: "100"}},
			},
			Groups:  []directory.Group{{Extension: "200", Members: []directory.Destination{"100", "101"}}},
			Numbers: []directory.Number{{Number: "+12025550100", Destination: "200"}},
		}, {Name: "beta", Domain: "beta.test"}},
		Trunks:    []directory.Trunk{{Name: "carrier", Host: "carrier.test"}, {Name: "pbx", Host: "pbx.test", Serves: []string{"acme"}}},
		Routes:    []directory.Route{{Prefix: "+1", Tenant: "beta", Trunks: []string{"carrier"}}},
		Emergency: []directory.Emergency{{Number: "911", Trunks: []string{"carrier"}}},
	}})
	nettest.Must(t, err)
	return built
}

var errInterrupted = errors.New("interrupted")

// load stops after so many changes, and returns what the cluster then has.
func load(cluster *directory.Snapshot, parts []directory.File, changes int) (*directory.Snapshot, error) {
	err := loadParts(parts, cluster.Export(false), func(change directory.Change, dryRun bool) (directory.Diff, error) {
		next, diff, err := cluster.With(change)
		if err != nil || dryRun {
			return diff, err
		}
		if changes--; changes < 0 {
			return diff, errInterrupted
		}
		cluster = next
		return diff, nil
	})
	return cluster, err
}

func TestProvisioningIsRestoredInPartsWhereverItIsCutOrInterrupted(t *testing.T) {
	saved := tangled(t, "Ann").Export(true)
	parts := saved.Parts(1)
	if len(parts) != 10 {
		t.Fatalf("10 things are in %d parts", len(parts))
	}
	for done := range parts {
		cluster, err := load(directory.Open(nil), parts, done)
		if !errors.Is(err, errInterrupted) {
			t.Fatal(err)
		}
		if cluster, err = load(cluster, parts, len(parts)); err != nil || !reflect.DeepEqual(cluster.Export(true), saved) {
			t.Errorf("after %d parts and a second try, it has %+v: %v", done, cluster.Export(true), err)
		}
	}
}

func TestNoPartIsLoadedOverOtherProvisioning(t *testing.T) {
	saved := tangled(t, "Ann")
	larger, _, err := saved.With(directory.Change{File: directory.File{Trunks: []directory.Trunk{{Name: "other", Host: "other.test"}}}})
	nettest.Must(t, err)
	for _, cluster := range []*directory.Snapshot{larger, tangled(t, "Bob")} {
		if _, err := load(cluster, saved.Export(true).Parts(1), 0); err == nil || !strings.Contains(err.Error(), "1 of its things") {
			t.Error(err)
		}
	}
}
