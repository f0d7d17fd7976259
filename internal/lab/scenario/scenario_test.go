package scenario_test

import (
	"errors"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"stayline/internal/base/yamlfile"
	"stayline/internal/lab/scenario"
)

const harborline = "../../../scenarios/harborline.yaml"

func load(t *testing.T, path string) *scenario.Scenario {
	t.Helper()
	s, err := scenario.Load(path)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func parse(t *testing.T, text string) (*scenario.Scenario, error) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "x.yaml")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return scenario.Load(path)
}

func TestShippedScenariosReadBack(t *testing.T) {
	paths, _ := filepath.Glob("../../../scenarios/*.yaml")
	if len(paths) == 0 {
		t.Fatal("no scenarios")
	}
	for _, path := range paths {
		s := load(t, path)
		text, err := yamlfile.Marshal(s)
		if err != nil {
			t.Fatal(err)
		}
		again, err := parse(t, string(text))
		if err != nil || !reflect.DeepEqual(s, again) {
			t.Errorf("%s differs once written and read: %v", path, err)
		}
	}
}

func TestMistakesNameLineAndCause(t *testing.T) {
	good, err := os.ReadFile(harborline)
	if err != nil {
		t.Fatal(err)
	}
	for _, tc := range []struct{ old, bad, cause string }{
		{"phones: 60000", "fones: 60000", "fones"},
		{"phones: 60000", "phones: many", "whole number"},
		{"nat_share: 0.9", "nat_share: 90", "nat_share is 90"},
		{"nat_share: 0.9", "nat_share: .nan", "nat_share is NaN"},
		{"udp: 0.7", "udp: 0.2", "transports adds up to 0.5"},
		{"ring_s: [2, 15]", "ring_s: [15, 2]", "ring_s must be [a, b]"},
		{"kind: pause", "kind: nap", `faults[1].kind is "nap"`},
		{"id: f2", "id: f1", `repeats "f1"`},
		{"busiest_trunk_holder", "'same_as:f9'", `refers to "f9"`},
		{"for_s: 2,", "loss: 0.1,", "is for [packet_loss]"},
		{"kind: pause", "kind: one_way_partition", "faults[1].drop"},
		{"stuck_calls: 0", "stuk_calls: 0", "pass.stuk_calls is an unknown field"},
		{"store_members: 5", "servers: 5", "servers"},
	} {
		before, _, _ := strings.Cut(string(good), tc.old)
		_, err := parse(t, strings.Replace(string(good), tc.old, tc.bad, 1))
		mistake, ok := errors.AsType[*yamlfile.Error](err)
		if line := strings.Count(before, "\n") + 1; !ok || filepath.Base(mistake.File) != "x.yaml" || mistake.Line != line || !strings.Contains(mistake.Message, tc.cause) {
			t.Errorf("%q: got %v, want %q at line %d", tc.bad, err, tc.cause, line)
		}
	}
}

func TestFileAsWindowsSavesIt(t *testing.T) {
	good, _ := os.ReadFile(harborline)
	s, err := parse(t, "\ufeff"+strings.ReplaceAll(string(good), "\n", "\r\n"))
	if err != nil || !reflect.DeepEqual(s, load(t, harborline)) {
		t.Errorf("a byte-order mark and CRLF change the scenario: %v", err)
	}
}

func TestRandomFaultsMakeAValidScenario(t *testing.T) {
	s := load(t, harborline)
	s.AddRandomFaults(200)
	text, err := yamlfile.Marshal(s)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := parse(t, string(text)); err != nil || len(s.Faults) != 200 {
		t.Errorf("%d faults: %v", len(s.Faults), err)
	}
	for _, want := range []string{"for_leases: 0.9", "for_leases: 1\n", "for_leases: 1.1", "for_leases: 2", "store_majority", "adopter_of", "disk: old"} {
		if !strings.Contains(string(text), want) {
			t.Errorf("no fault has %q", want)
		}
	}
}

func TestPopulationFollowsSkews(t *testing.T) {
	s := load(t, harborline)
	p := scenario.Populate(s)
	if !reflect.DeepEqual(p, scenario.Populate(s)) {
		t.Error("one seed gave two populations")
	}
	if len(p.Phones) != s.Phones+s.Agents || len(p.Tenants) != s.Tenants || len(p.Numbers) != s.Numbers || len(p.Trunks) != s.Trunks {
		t.Fatal("wrong counts")
	}
	got := map[string]float64{}
	for _, phone := range p.Phones {
		for name, is := range map[string]bool{
			"top server": phone.Server == 0, "top tenant": phone.Tenant == 0, "nat": phone.NAT, "tls": phone.Transport == scenario.TLS,
		} {
			if is {
				got[name] += 1 / float64(s.Phones)
			}
		}
	}
	for _, number := range p.Numbers {
		if number.Tenant == 0 {
			got["top tenant's calls"] += number.Weight
		}
		if number.Trunk == 0 {
			got["top trunk"] += number.Weight
		}
	}
	for name, want := range map[string]float64{"top server": 0.1, "top tenant": 0.12, "nat": 0.9, "tls": 0.2, "top tenant's calls": 0.15, "top trunk": 0.25} {
		if math.Abs(got[name]-want) > 0.006 {
			t.Errorf("%s has a share of %.3f, want %.3f", name, got[name], want)
		}
	}
}
