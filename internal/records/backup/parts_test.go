package backup

import (
	"bytes"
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
			Name: "acme", Domain: "acme.test", Music: "tune", EmergencyNotify: []string{"101"},
			Phones: []directory.Phone{
				{Extension: "100", Password: "hush", Name: name, Forward: &directory.Forward{Busy: "200", NoAnswer: "trunk:pbx/mail"}},
				{Extension: "101", Password: "hush", Forward: &directory.Forward{Busy: "500"}, Voicemail: &directory.Voicemail{PIN: "4711"}},
			},
			Groups:  []directory.Group{{Extension: "200", Members: []directory.Destination{"100", "101"}}},
			Menus:   []directory.Menu{{Extension: "500", Greeting: "hello", Keys: map[string]directory.Destination{"1": "200", "2": "voicemail:101"}}},
			Parking: &directory.Parking{Extension: "700", Slots: []string{"701"}},
			Numbers: []directory.Number{{Number: "+12025550100", Destination: "200"}},
		}, {Name: "beta", Domain: "beta.test"}},
		Audio:     map[string]string{"tune": "AAA=", "hello": "AQE="},
		Trunks:    []directory.Trunk{{Name: "carrier", Host: "carrier.test"}, {Name: "pbx", Host: "pbx.test", Serves: []string{"acme"}}},
		Routes:    []directory.Route{{Prefix: "+1", Tenant: "beta", Trunks: []string{"carrier"}}},
		Emergency: []directory.Emergency{{Number: "911", Trunks: []string{"carrier"}}},
	}})
	nettest.Must(t, err)
	return built
}

var errInterrupted = errors.New("interrupted")

// restoreParts stops after so many changes, and returns what the cluster then has.
func restoreParts(t *testing.T, cluster, saved *directory.Snapshot, changes int) (*directory.Snapshot, error) {
	present, err := surveyOf(exportOf(t, cluster), saved)
	nettest.Must(t, err)
	if err := present.refusal(); err != nil {
		return cluster, err
	}
	cluster, _, err = cluster.With(directory.Change{File: directory.File{Audio: saved.Export(true).Audio}, Restored: true, Unfinished: true})
	nettest.Must(t, err)
	err = present.load(1, func(change directory.Change) error {
		if changes--; changes < 0 {
			return errInterrupted
		}
		next, _, err := cluster.With(change)
		nettest.Must(t, err)
		cluster = next
		return nil
	})
	return cluster, err
}

func exportOf(t *testing.T, cluster *directory.Snapshot) *bytes.Buffer {
	var text bytes.Buffer
	nettest.Must(t, cluster.WriteExport(&text, true, func(tenant directory.Tenant) directory.Tenant { return tenant }))
	return &text
}

func with(t *testing.T, cluster *directory.Snapshot, file directory.File) *directory.Snapshot {
	next, _, err := cluster.With(directory.Change{File: file})
	nettest.Must(t, err)
	return next
}

func TestProvisioningIsRestoredInPartsWhereverItIsCutOrInterrupted(t *testing.T) {
	const things = 12
	saved := tangled(t, "Ann")
	for done := range things {
		cluster, err := restoreParts(t, directory.Open(nil), saved, done)
		if !errors.Is(err, errInterrupted) {
			t.Fatalf("after %d parts: %v", done, err)
		}
		if cluster, err = restoreParts(t, cluster, saved, things); err != nil || !reflect.DeepEqual(cluster.Export(true), saved.Export(true)) {
			t.Errorf("after %d parts and a second try, it has %+v: %v", done, cluster.Export(true), err)
		}
	}
	if cluster, err := restoreParts(t, saved, saved, things); err != nil || !reflect.DeepEqual(cluster.Export(true), saved.Export(true)) {
		t.Errorf("after all parts and a second try, it has %+v: %v", cluster.Export(true), err)
	}
}

func TestNoPartIsLoadedOverOtherProvisioning(t *testing.T) {
	saved := tangled(t, "Ann")
	for name, cluster := range map[string]*directory.Snapshot{
		"another name":  tangled(t, "Bob"),
		"another trunk": with(t, saved, directory.File{Trunks: []directory.Trunk{{Name: "other", Host: "other.test"}}}),
		"a password":    with(t, saved, directory.File{Trunks: []directory.Trunk{{Name: "carrier", Host: "carrier.test", Password: "hush"}}}),
		"music":         with(t, saved, directory.File{Tenants: []directory.Tenant{{Name: "beta", Domain: "beta.test", Music: "tune"}}}),
	} {
		if _, err := restoreParts(t, cluster, saved, 0); err == nil || !strings.Contains(err.Error(), "1 of its things") {
			t.Errorf("%s: %v", name, err)
		}
	}
}
