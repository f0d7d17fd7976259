package main

import (
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"stayline/audit/check"
	"stayline/audit/history"
	"stayline/internal/base/nettest"
)

// unlessStarved are the rules that a correct cluster can break on a machine without processor time to spare.
// The test applies them unless the recorder itself once stood still for starvation.
var unlessStarved = []string{
	"P1: audio flows without a fault",
	"P2, P9: a connection breaks only with its server",
	"P3, P8: one node at a time sends from an address",
	"P8: no stale audio",
}

const starvation history.Time = 0.1

// timed are the rules that one slow write to the disk, or one late server, can break without the recorder's noticing.
// The test only prints their findings. A run of the audit by itself fails on them.
var timed = []string{
	"P5: a connection outlives the loss of one server",
	"P6: a carrier's leg is billed once, for its length",
	"P6: a record has the call's length",
	"P7: one re-INVITE for each takeover",
	"calls: 503 only in a takeover, or for the tenant that surges",
	"isolation: nobody is heard after a hold or a transfer",
	"lamps: a busy lamp follows its phone",
	"records: status and silence are the call's",
}

// TestShortRun is the whole audit at a small size, through the silent loss of a machine.
func TestShortRun(t *testing.T) {
	probe := exec.Command("unshare", "--net", "--pid", "--fork", "--mount-proc", "--map-root-user",
		"sh", "-ec", "ip link add type veth; ip link add type bridge; nft add table bridge probe; nsenter --version")
	if output, err := probe.CombinedOutput(); err != nil {
		nettest.Lacks(t, "needs namespaces, ip, nft and nsenter: %v: %s", err, output)
	}
	dir := t.TempDir()
	if output, err := exec.Command("go", "build", "-o", dir, ".", "../cmd/stayline").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	output, err := exec.CommandContext(t.Context(), filepath.Join(dir, "audit"), "run", "--binary", filepath.Join(dir, "stayline"),
		"--dir", filepath.Join(dir, "run"), "--length", "1s", "--faults", "power-off", "--phones", "60", "--rate", "3", "--talk", "12s").CombinedOutput()
	t.Logf("%v: %s", err, output)
	h, err := history.Read(filepath.Join(dir, "run", "history.jsonl"))
	if err != nil {
		t.Fatal(err)
	}
	if len(h.Faults) != 1 {
		t.Errorf("the run had %d faults", len(h.Faults))
	}
	excused := timed
	if slices.ContainsFunc(h.Stalls, func(stall history.Span) bool { return stall.To-stall.From >= starvation }) {
		t.Log("the machine was starved")
		excused = slices.Concat(timed, unlessStarved)
	}
	for _, finding := range check.Check(h).Findings {
		if !slices.Contains(excused, finding.Rule) {
			t.Errorf("%s: %s", finding.Rule, finding.Text)
		}
	}
}
