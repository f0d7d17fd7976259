package main

import (
	"os/exec"
	"path/filepath"
	"testing"

	"stayline/audit/check"
	"stayline/audit/history"
	"stayline/internal/base/nettest"
)

// TestShortRun is the whole audit at a small size, with the shipped lease, through the silent loss of a machine.
// It applies every rule, so scripts/test gives it the machine to itself.
func TestShortRun(t *testing.T) {
	probe := exec.Command("unshare", "--net", "--pid", "--fork", "--mount-proc", "--map-root-user",
		"sh", "-ec", "ip link add type veth; ip link add type bridge; nft add table bridge probe; nsenter --version")
	if output, err := probe.CombinedOutput(); err != nil {
		nettest.Lacks(t, "needs namespaces, ip, nft and nsenter: %v: %s", err, output)
	}
	dir, run := t.TempDir(), filepath.Join(nettest.MemoryDir(t), "run")
	if output, err := exec.Command("go", "build", "-o", dir, ".", "../cmd/stayline").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	output, err := exec.CommandContext(t.Context(), filepath.Join(dir, "audit"), "run", "--binary", filepath.Join(dir, "stayline"),
		"--dir", run, "--length", "1s", "--faults", "power-off", "--phones", "60", "--rate", "3", "--talk", "12s").CombinedOutput()
	t.Logf("%v: %s", err, output)
	h, err := history.Read(filepath.Join(run, "history.jsonl"))
	if err != nil {
		t.Fatal(err)
	}
	if len(h.Faults) != 1 {
		t.Errorf("the run had %d faults", len(h.Faults))
	}
	for _, finding := range check.Check(h).Findings {
		t.Errorf("%s: %s", finding.Rule, finding.Text)
	}
}
