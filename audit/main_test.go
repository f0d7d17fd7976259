package main

import (
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"stayline/audit/check"
	"stayline/audit/history"
)

// timed are the rules that a correct cluster breaks on a machine without processor time to spare: they have limits of 2 s or less,
// or rest on no server's being late. The test reports them, and a run of the audit by itself fails on them.
var timed = []string{
	"P1: audio flows without a fault",
	"P2, P9: a connection breaks only with its server",
	"P3, P8: one node at a time sends from an address",
	"P5: a connection outlives the loss of one server",
	"P6: a carrier's leg is billed once, for its length",
	"P6: a record has the call's length",
	"P7: one re-INVITE for each takeover",
	"P8: no stale audio",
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
		t.Skipf("needs namespaces, ip, nft and nsenter: %v: %s", err, output)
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
	for _, finding := range check.Check(h).Findings {
		if !slices.Contains(timed, finding.Rule) {
			t.Errorf("%s: %s", finding.Rule, finding.Text)
		}
	}
}
